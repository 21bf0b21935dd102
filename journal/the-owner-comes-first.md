# The owner comes first

## `pause`

It was read only between tries, so after "Paused" a download went on at 7.7 Mbit/s of a line of 8. A flag in the download loop would have left loading and the self-test to be mended one by one.
Instead one thread watches from the first moment, and starts the program afresh unless it is serving. A download already survives a crash, so it goes on from the same byte.

## `--when-idle`

| sign | how | what was passed over |
| --- | --- | --- |
| a person | terminals' access times, and the types of events in `/dev/input`; `GetLastInputInfo` on Windows | logind's idle hint, which many desktops never set, so the machine would never count as idle |
| processors | others take a quarter, as is BOINC's default, or 0.8 of one, in three samples of 2 s | a quarter alone misses a game on 2 of 16 cores; one sample would reload 8 GB for a cron job |
| cards | others hold a quarter of the memory, by Vulkan's budget, which needs no open device | NVML's use by process: NVIDIA only, and its process ids are not a container's |

The time of this program's other processes on the same processors is not the others'. Otherwise an auditor, or a second volunteer, would send it away whenever the pool had work.

A driver may count our own CUDA memory among the others'. So while it serves, only growth since then counts; otherwise it would leave and come back for ever. That is by reasoning: no real card was tried.

## Short absences

Among ten machines in four stages, three pauses of 30 s caused three moves. Members that were online in the last 10 minutes now count against moves that only even things out, and the test has three absences of 300 s cause none.
They do not count when a newcomer is placed, or a stage is empty.

## One rescuer

More were sent at doubling intervals, and shared the gateway's line: with a download of 60 s, six spares meant 241 s of outage, and one 67 s.

Longer intervals would have slowed every rescue whose first machine is dead. What the gateway sends would say nothing once there are mirrors.
So a machine says every 4 s that its download has grown, or that it is loading. That is its own word, so it holds for 5 minutes and the time that the stage's memory takes at 100 Mbit/s.

At first one such word kept all others away. With the same six spares and download of 60 s, one machine fetched, and the outage was 80 s, in one run on three busy cores.
But one liar, or one slow line, could then keep a stage empty for all that time while spares stood by, where it had been 20 s. So one node could stop the pool.
Counting the bytes that were sent would not mend that: a liar can read slowly, and only a second download shows whether the gateway's line is the limit.
Now it takes the word of two machines, and the second is sent after 20 s as before. Sharing the line between them is left to the gateway that sends the files.

With that, the outage was 86 s in one run. Three machines were sent: one that waits for its turn does not say that it is getting on, so more follow at the doubling intervals, and wait too.
