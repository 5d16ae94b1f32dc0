# 1126. Where a revocation still does not hold

Open. 2027-01-09. These come from reviews of the map, and are what [1120](1120-revocation-is-confirmed-too-soon.md) leaves. K36 and K37 are mended in [1464](1464-fork-hides-a-revocation.md) and [1465](1465-founding-from-parts-of-sites.md). For K44, see [1466](1466-renewed-certificate-stays-good.md). The test needs `-tags long,findings`, and fails.

| id | what happens, and why | what a cure needs | test |
|---|---|---|---|
| K38 | A validator that hears neither the command nor any node admits a revoked provider. It can settle nothing meanwhile. | No whole cure exists: to that validator, a run with the revocation looks like one without. It could refuse everyone while it hears fewer than three sites. But it must then tell honest providers to try again, which is all that it tells the revoked one now, beside the public facts of `Info`. | `TestAValidatorThatHearsNobodyServesNoRevokedProvider` |
| K52, K53 | A starting client believes two revoked validators, and three replaced replicas' credentials can hinder a founding. | They are mended in part by [1384](1384-restarted-client-forgets-revocations.md) and [1603](1603-replaced-map-credentials-stop-a-client.md). A client that has only the cluster file cannot know of a later revocation until an honest site answers. | `TestANewClientAsksNoRevokedValidatorWhileTheSitesThatKnowAreLost`, `TestThreeMapCredentialsKeepNoNewClientFromStarting` |
