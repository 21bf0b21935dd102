//! Shows operators why users wait.

use std::sync::Arc;

use hearthmesh_dispatch::schedule::{Gauges, Lack};
use hearthmesh_host::http::Registry;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use super::Admission;

impl Admission {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let Gauges { waiting, refused, sessions, prompt_rows } = self.gauges();
        let (lines, refusals) = (Family::<_, Gauge>::default(), Family::<_, Counter>::default());
        for (lack, name) in Lack::ALL {
            lines.get_or_create(&[("lack", name)]).set(waiting[lack as usize] as i64);
            refusals.get_or_create(&[("lack", name)]).inc_by(refused[lack as usize]);
        }
        registry.register("waiting_requests", "Requests that have not begun, by their lack", lines);
        registry.register("refused_requests", "Requests that were refused for a lack", refusals);
        let (used, windows) = (Family::<_, Gauge>::default(), Family::<_, Gauge>::default());
        for (name, (amount, window)) in [("sessions", sessions), ("prompt_rows", prompt_rows)] {
            used.get_or_create(&[("of", name)]).set(amount as i64);
            windows.get_or_create(&[("of", name)]).set(window as i64);
        }
        registry.register("window", "How many the pool is seen to keep on time", windows);
        registry.register("window_used", "How many are under way", used);
    }
}
