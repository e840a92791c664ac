# A failing job could not be replaced by a fixed one

**Found by** the review of SQL and of replacing jobs.

**How it showed.** A later stage panicked at one event. The replacement stayed at 5 of 6 tasks for good, and could be neither cancelled nor upgraded. 19 to 21 of 42 words were counted.

**Cause.** An old task closes only once it has taken all of its shuffle, with the old code. The controller passed the point of no return although that task was failing.

**Fix.** The controller begins no handover while an old task of a later stage fails. `upgrade --replace` upgrades such a job in place, and refuses if that does not fit. `tagline sql --replace` refuses.

**Options that were not taken.** Letting an upgrade reach the old generation would also cure a failure that begins during the handover. That needs a release for each generation in the catalog. For now, workers with a mended old version end it.

**Tests.** The case of this name.
