# Two commands from a model's name to a chat

## The problem

Tried as a new operator would, a pool took 20 commands. `init --model` took only a GGUF file on disk, and said of a name on Hugging Face that a stand-in's file could not be read.
The script that ran a pool on one machine was in the checkout, so an installed program lacked it, and it needed bash and curl. The demo took its model out of a stranger's Python package, with pip.

## Fetching

| option | why not, or why |
| --- | --- |
| The `hf-hub` crate, 1.0 | It would share Python's cache. But it always brings the Xet client and a second HTTP stack into a program that volunteers download, and into a CI that has four minutes to spare. Judged from its manifest; not built. |
| `hf-hub` 0.5, on `ureq` | Small, but a line that its makers have left. |
| **The volunteers' own download** | It already resumed, checked hashes, drew a bar and honoured `SSL_CERT_FILE`. It needed only a proxy, longer patience, and no retries of a 403. |

The first idea for the list of files was `/api/models/NAME?blobs=true`. A mirror gave sizes there and no hashes. `/tree/main` has both. It is not paged through, so a repository of over 1,000 files may seem to lack one.
Small files have only git's SHA-1 there. So they are checked by length, and deleted when the listing says that they have changed.

Only the files that conversion reads are fetched. Mistral's repositories hold each model twice, and gpt-oss's three times.

## `run`

It starts each node as a process of the same program, so what an operator tries is what they later deploy. Threads in one process would start faster and share weights, but a crash would then be no test of anything.
The folder layout is the old script's, so its pools resume. Children get their own process group: with the terminal's Ctrl-C reaching all at once, volunteers would wait for audits from auditors that had gone.

It prints a link with a token after the `#`, which no server sees. The page takes such a token only on a loopback address. Anywhere else, a stranger's link could make a visitor chat under the stranger's name.

## Changing the model

| question | choice | the other way |
| --- | --- | --- |
| Where do the new files go? | A folder of their own, named by the manifest's hash. Nodes find the folder that the pool file names. | Swapping `model` takes files from under running nodes, and a crash between the two renames leaves no model. |
| What of hits on the old model? | They still count. The pool file lists former models, and each row of a verdict is recomputed with its own. | Forgetting them gives each cheater a clean slate, and drops a verdict that was earned in an outage, against promise 4. The pool recorded for format 1 has just such hits waiting. |
| How does a node switch? | A gateway or an auditor starts afresh, once the new files are on its disk. Nodes survive being killed, so that path is well tested. | Swapping in place would touch every cache and session. |
| And while some have switched? | A gateway's calls name its model, and an auditor closes the link of one that has the other. | The auditor would find every signature wrong, or compute a user's answer with the other weights. |

A pool that never changed sends nothing more. The number of stages cannot change, since it is in volunteers' names. Answers that are under way at a gateway are cut, as at any restart.

An independent record found one fault: after a change to a model that is not converted, a gateway with `--shared-prefix` started afresh and refused its own options, which stopped the pool. Options for integers are now passed over there.

## A volunteer's new address

After a new lease a volunteer printed "serving" while the pool gave 503 for good: its links to gateways came back, but its listening socket was bound to the old address. It now looks every 5 s at the address through which the pool is reached,
and at the relay's, and starts afresh if either has changed. Binding anew in place would save loading the weights, but starting afresh is the path that hours, pauses and moves already take. In network namespaces it served again after 17 s with a relay
and 20 s without (one run each). The relay's change of address has not been tried. A QUIC link now ends after 20 s of silence, and not 10, to outlive iroh's own gaps; that has no test.

## Other systems

Not begun. The program needs Linux in some twenty files outside `crates/system`, half of them the gateway's, which forks. A volunteer that is a crate of its own would need none of those, so the port should follow the split of `node` by role.
For Rust 1.95, conda-forge has the library for `x86_64-pc-windows-msvc`, and none for Windows with MinGW, arm64 Linux or macOS. `scripts/other-processors` gets arm64's from Debian.
