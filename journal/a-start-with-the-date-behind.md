# A gateway that starts with its date behind gave answers that were already expired

**How it showed.** An independent record, seed 4504. A gateway started with no disk and no pin while its date was two days behind, as a machine with a dead clock battery does. The date was right 0.2 s later.
Its 87 answers of the next 5.6 s read `expired` at both gateways when they were seconds old, and a taint of theirs would have been hidden in the same way. ca79087a has the same fault.

**Cause.** The book disbelieves a step of the date for 60 s, and with no pin it has nothing but the wrong date to begin from.

| option | |
| --- | --- |
| With no pin, follow a step ahead at once | It helps only once the machine's date is corrected, and one brief step ahead would date answers in the future. |
| **Date no answer earlier than the verifiers' median date** | Chosen. Gateways hear it already, for [invitations](bugs/bug-1060-a-late-date-takes-an-expired-invitation.md), and it is right for as long as the machine's is wrong. |

While the verifiers' date is ahead of the book's own, no list of tainted answers is called `complete`, since the book's marks of what it has lost are by the wrong date.

**What is left.** A gateway asks for the date as soon as it hears the ledger, but does not wait for the reply. So an answer in that round trip, or one after a start on a peer's word in an outage, can still be dated too early.

**Test.** `a_start_with_no_pin_and_its_date_behind_…` in `crates/node/src/gateway/answers/calendar.rs`.
