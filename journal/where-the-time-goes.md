# Where the time goes at full size

**The question that needs separate machines.** With 4,000 volunteers and 1,200 requests a second, are the machines computing, sending or waiting, and which are last?
One machine of 32 cores holds a thirtieth of that load, and has no slow hosts and no network.
