# `deploy/cluster` kept a misspelt founder after the list was put right

**How it showed.** In the case `deploy-keeps-a-misspelt-founder`, the second start waited for a machine that did not exist, and did not name it.

**Cause.** The founders were recorded before any host had been reached.

**Fix.** They are recorded only once every host has answered. If a first start fails later and a founder then leaves the list, the script names it and says how to start afresh.

**Test.** The case itself, which CI runs.

**Cost.** None.
