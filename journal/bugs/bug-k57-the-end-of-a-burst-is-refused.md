# K57: a gateway that is short of CPU refuses the end of a burst

**Who found it.** A drill; see [bug 731](bug-731-a-drill-loses-requests-with-a-gateway.md).

**How it showed.** 474 of 379,966 requests were refused as overloaded, in bursts of 3,000.

**Cause.** Most requests that had waited over 2 s for the gateway's own CPU were refused, though nothing waited behind them.

**Fix.** Late requests are refused only once they have kept coming for 4 s. That is b2115697, which had been taken back on a wrong guess.

**Tests.** Those of `host/src/http/server/overload.rs`. The whole drill, `test_a_gateways_death_in_a_burst_costs_no_request`, was not run again and keeps its mark.

**Cost.** A real overload is shed 4 s later.
