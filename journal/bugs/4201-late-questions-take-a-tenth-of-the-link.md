# 4201. In a backlog, late questions took a tenth of a full link

Mended. 2027-01-10. No answer was wrong. `TestAnOverloadedClusterSettlesWhatItsLinksCarry` found it.

Once the new load had stopped, the cluster settled 0.90 to 0.93 of what its links carry, and 0.90 is the limit. We first suspected [the new room in the windows](4200-a-slow-quorum-shrinks-the-windows.md), but without it the same commit gave 0.91,
and the link was full throughout. Counting its bytes by kind showed the coordinators' logs growing by a quarter: they listed 500 questions a second, where they had listed 65.

A client with a backlog asks the second site only after the first has answered. By then the leader had dropped the payment's request, and so put the question to a witness, through the log.

While it has a backlog, the leader now remembers for a second or two what it has confirmed without being asked, and answers from that. The same seed settles 0.99 during the overload and 0.98 after it.
