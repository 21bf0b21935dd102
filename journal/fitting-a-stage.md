# Fitting a stage to a machine and its cards

## The problem

Placement booked three openings of the whole context in `f32`: 24 bytes for each of `max_rows` × width. With a context of 131,072, a stage
of 4 MiB at a width of 4,096 demanded 12,376 MiB, and one layer of Llama 3.3 70B 26,299 MiB, where its volunteer peaked at 1,723.
A memory cap gave all that was left to caches, which a card takes at once, so a stage that had fitted no longer did. Only card 0 was opened, and no card was asked what it had free.

## What is booked now

The larger of two things, where it was their sum:

- loading: the file, and its unpacked copy or the device's;
- serving: the weights, the caches, a batch's scratch, and three copies of the longest session that those caches can hold.

The copies are real, even in `exact`: a next turn takes over the rows of the last, which are read, joined and encoded. But they are bounded by the caches and not by the context, and in `exact` a value is 1.125 bytes.
An older term, a row's output held beside each cached row, was dropped: those rows have long gone to disk.

A wrong guess: the first version kept 64 MiB for the program and 512 rows of scratch. On a stage of 25 MB it asked for 155 MiB, and the volunteer peaked at 67 after one long prompt.
With 40 MiB and 320 rows, and a second turn in the test, it is within 1.5 times. Both changes were made together.

At Llama 3.3 70B's width, heads and context, with a feed-forward block a quarter of its size, a stage's file has 312 MiB. It was then asked for 665 MiB, peaked at 714 while it loaded, and held 449 after a prompt of 1,900 tokens.
So the cap was passed, probably by Vulkan's libraries and what the self-tests left. Loading now has a margin of a quarter of the file, up to 64 MiB, which makes it 729.

Not done: loading layer by layer, which would halve the need of a large stage. The file is hashed whole and then unpacked whole, and `Device::load_stage` borrows all of it.

## Cards

| option | why not, or why |
| --- | --- |
| Grow a card's caches as they fill | Pages would have to be added to running kernels, and a game could take the room that was promised to gateways. |
| Work out the pages before loading, from the driver's word alone | A driver without `VK_EXT_memory_budget` gives the whole heap, and other programs take memory at any time. |
| **Ask, keep an eighth or 512 MiB for the owner, and halve the pages if loading still fails** | Chosen. The kernel tells the engine how many pages it got. Auditors never shrink, since they must hold a whole session. |

Each stage goes to the card that would be through with all its stages soonest. NVIDIA's cards are left out of Vulkan's list once CUDA has one: matching UUIDs would also count none twice, but would let Vulkan take a card that `CUDA_VISIBLE_DEVICES` hides.

Speed enters placement as the cache that a device can keep busy: 100 rows for each token a second. So the placer still compares one number. That figure is an assumption (sessions of 1,000 rows at 10 tokens a second), and the speed is that of one small layer. Neither was checked on a real card.

## Adjacent stages, unasked

Each stage used to take a use of the link. Taken unasked, three large cards would have used up a link for twenty friends.

| option | why not, or why |
| --- | --- |
| Take further uses only for empty stages | Still turns some friend away, and later cards stay idle. |
| One use holds all of a machine's stages, on any link | A link for one machine would give up to 16 names, each with a fresh record. |
| **The same on shared links only** | Chosen. Their holders can take many names already, serve only in `exact`, and begin on probation. The ledger allows one such name in a stage, and no new one while any is marked. |

All of this ran on lavapipe behind `tests/card.c`. `cuMemGetInfo` and several NVIDIA cards have not run at all.

## A busy moment

Eight machines were bound to stage 2, and seven equal ones then started together on four cores, with a shared link. In 3 of 8 runs, one or two of the seven were sent to stage 2.
The processor's speed was the best of three passes in a row, some 10 ms in all, and placement goes by it for as long as the program runs.

| option | why not, or why |
| --- | --- |
| Count the thread's own time | It overrates a device with many threads, whose serial parts then cost too little. |
| Take machines that say nothing to be of the mean size, not the median | It would hide this case and leave the noise, and one liar would move the mean. |
| **Ten passes, 40 ms apart** | Chosen. In 10 of 10 runs all seven went to stage 1, and in each their speeds were within a fifth of each other. A start takes 0.4 s longer. |

The two sets of runs were minutes apart, on cores that builds shared. Load that lasts for the whole half second still counts, until the next start. Cards are timed as before.
