# Billing at full size on separate machines

## The questions that one machine cannot answer

One machine of 32 cores carries about 8,000,000 events/s with one disk, no network and minutes of state. So it cannot say:

1. Where does the time go at 2,000,000 events/s in three zones, and which machines are last?
2. What is full first on the way to 20,000,000 events/s, and does the p99 hold through a dark rack and its rebuilding?
3. Does 2,000,000 events/s hold with 70 minutes of impressions, which take 440 GB, and how long does a takeover then take?
4. Do 250 machines of one core start within a minute, and outlast the loss of the controller's rack? If so, do 1,000?
5. Does the fleet's load hold at 2,000,000 events/s from 500 producers, through its routine faults and a dark zone? Its producers alone need 160 cores.
