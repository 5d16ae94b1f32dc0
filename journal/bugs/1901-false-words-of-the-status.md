# 1901. Two false messages of the status

Open. 2027-01-09. An outside test of the core found both, with controls. No fix has been tried, and neither has a test yet.

- With validators at only one site, no default Go client gets an answer, but the status says that payments settle and running clients go on. `findTooFewValidators` treats one site like two.
- A site that `upgrade finalise --without` excused returns on 1bac1a95. Its validator sends no tail, so the stamps of sound checkers are judged wrong, and they are called stolen or faulty for an hour. `slot.judge` could say unknown of such a swap.
