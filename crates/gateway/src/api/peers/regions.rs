//! A cell's gateways tell each other who is near them, and how busy they are. So all deal the same pipelines, and
//! each knows how far it may keep to those of its own region.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::Nearness;
use hearthmesh_host::Trusted;
use tokio::time::sleep;

use super::{Peers, Question};
use crate::members::{Crew, distance};

const TELL_EVERY: Duration = Duration::from_millis(500);

impl Peers {
    /// Keeps the dispatcher supplied with all that it deals by. Never ends.
    pub(crate) async fn keep_regions(self: Arc<Self>, node: Trusted) {
        let (members, own, secrets) = (&self.core.members, self.book.gateway, node.secrets());
        members.lock().presences.nearness = Nearness::new(own);
        loop {
            let (pool, secrets) = (self.keyring.pool(), secrets.all());
            let regions = pool.regions_in(node.cell());
            {
                let Crew { dispatcher, presences, .. } = &mut *members.lock();
                let latest = secrets.last().expect("a role has a secret");
                dispatcher.handle_dealing_secret(latest.derive("hearthmesh dealing"));
                dispatcher.handle_nearness(members.now_ms(), &mut presences.nearness, &regions);
            }
            if regions.iter().flatten().min() != regions.iter().flatten().max() {
                distance::measure(members);
                let others =
                    pool.gateways_in(node.cell()).map(|it| it.0 as u16).filter(|it| *it != own);
                others.for_each(|it| _ = tokio::spawn(self.clone().hear_nearness(it)));
            }
            sleep(TELL_EVERY).await;
        }
    }

    async fn hear_nearness(self: Arc<Self>, gateway: u16) {
        let members = &self.core.members;
        let versions = members.lock().presences.nearness.versions();
        if let Some(news) = self.ask(gateway, Question::Nearness(versions)).await {
            members.lock().presences.nearness.handle_news(members.now_ms(), gateway, news);
        }
    }
}
