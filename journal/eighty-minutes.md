# Eighty minutes at the default parameters

## The questions that one machine cannot answer

At 2,000,000 events/s, billing holds 70 minutes of impressions, which take over 350 GB in all, before it begins to archive. No run has got that far, and one machine has neither the disk nor the racks.

1. Does the rate hold, with every answer right, once the state is full and archiving has begun?
2. What do a lost rack, an emptied disk and a rescale cost then?
