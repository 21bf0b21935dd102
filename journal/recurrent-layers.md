# Recurrent layers in `exact`

Three of Qwen 3.5's layers in four have no keys and values to look back at. Each head has a square state, which every row decays, corrects and reads (the gated delta rule), behind a convolution over four rows.
All that the pool does with sessions rests on one promise of a kernel: a row's output follows from the pages before it. Forks, rewinds, the guard's second try and a transcript that has lost its pages all use that. A state that only moves forwards breaks each of them.

## What the bits are

| way | why, or why not |
| --- | --- |
| The chunked form that GPUs train with | Its bits depend on where chunks end. |
| A state of integers | Decays near 1 over thousands of rows need a scale that moves, which is a float again. |
| **A state of `f32`, row by row, each column summed in a fixed order** | Columns are independent, so vectors and GPU threads keep the order at no cost. |

Values of a query or key below 2^-30 count as 0. Otherwise a sum could pass through a denormal, and a device that flushes those could differ.

## What is kept

For the 27B a state is 3.1 MB a layer, and a row's input to it is 10,240 values. These sizes are calculated, and only the last way was built.

| way | bytes for a row in a layer | a rewind costs |
| --- | --- | --- |
| A state for each session | none | all of the session again, through the whole stage. The scheduler must know of states. |
| A state in each page | 49,000 | up to 63 rows, whose inputs must be kept as well |
| The stage's input rows, and some states | 700, and the states | the rows since a state, through the whole stage, after every wrong guess |
| **Each row's input to the state in bytes, and some states** | 11,400, and 6,100 of states | the rows since a state, through the recurrence alone |

In the last, states are only a memo inside the kernel, and nothing outside it changed. A slot is known by its position and the page before it, and is dropped when that page is written there.
A session's slot trails its end by 8 rows, which covers guesses, and one is left behind every 512 rows. With too few slots, steps get slower and stay right.

The inputs are rounded as rows between stages are. Conversion first brings each channel's taps to length 1, so that the rounding is even after the convolution. What that gains was not measured, since no trained Qwen 3.5 could be had.

Auditors compare a prefix's pages from two computations, to rule out flipped bits. States lie wherever chunks ended and cannot be compared, so that comparison drops them.

## Figures

`cargo run --release --example recurrence_speed 3`: one whole layer of the 27B's shape in W8, on three cores of a busy Zen 5, in one run.

| a batch of | with a recurrence | with attention, near row 512 |
| --- | --- | --- |
| 256 rows of a prompt | 126 ms | 103 ms |
| a token of one session | 7.6 ms | 8.1 ms |
| a token of each of 16 sessions | 14.9 ms | 10.2 ms |
| a token after a rewind that finds no state, at row 480 | 32 ms | 8.2 ms |

So a row that is taken in again costs a tenth of a new one.

On the test's model, in four stages with links of 10 ms, 80 tokens took 7.5 s, and 5.6 s with looked-up guesses, which gave the same bits. In W4 with its W8 as a draft model they took 1.9 s. All passed a full check.

On small random weights, the integers' error in a recurrent layer is 1.3 times that in one that attends (2.1% against 1.6% in a first layer). But three such layers in a row multiply any error: W8 ended 0.088 nats from `transformers`, where SmolLM3's four layers end 0.020 from it.
W4 was off by nearly the same factor (0.48 against 0.13), which points to the random model and not to the state's arithmetic. The test's model has its recurrences' outputs at a quarter for that reason. At full size the four layers' output is 7.3% off (7.9% with experts). Floats that take in each layer's own error, moved to other channels, end 7.7% and 8.5% off, so the model does the multiplying. Whether a trained one converts as well as others is open; `init` measures it.
