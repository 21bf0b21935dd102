# Bug 861: adding an auditor had honest volunteers stopped

Found by a second independent tester. It is [bug 822](bug-822-volunteers-did-not-dial-a-new-auditor.md), with the same fix and test.
