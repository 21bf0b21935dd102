# A manual that a newcomer can read

## The problem

At 0fd538d5 the README and `docs/` had 35,161 words on 23 pages. A review found passages that only their author could follow. The worst were the README's known issues: 74 of them had been pressed into 12 lines to meet a limit of 900 words. Pages mixed what a reader has to do with exact rules and with single runs.

## What was done

Each page now has one reader. The README names six known issues that call for action, and `docs/known-issues.md` gives every one a title, an effect and a way round.

Rewriting alone did not give the saving. Most of the words that left `docs/` were exact rules, and now lie beside their crates, mostly in their old wording. Tables of single runs went to the journal's entries on their subjects.

## Options that lost

- **Shorter sentences for the same facts.** That is how the old known issues came about. Saying fewer things on a page worked better.
- **Upgrades as a section of the operator's page.** Released programs name `docs/upgrading.md` in an error message, so it stays a page.

## Left

No newcomer has yet followed the new pages. Tests run the examples of the README and of the users' and operators' pages, and the runbook's restore. The ways round in the known issues come from reading, and were not tried.
