# K37: a slow cheater in an overload went unflagged

It showed in about one run in four, before volunteers [served their newest jobs first](../given-up-attempts.md#the-queue-that-never-drained).

The same drill has since run 18 times at 6df9ef13, each on two cores, and some beside a build. Traffic was ended a few seconds after the verdict. The cheater was flagged in all 18, after 22 to 216 requests.
At the old rate, that happens six times in a thousand. A rate under 15% is not ruled out.
