//! A volunteer of the second stage, and what the first can try on it.

use hearthmesh_protocol::{HOPS_KEPT, SignedHop};

use super::*;

struct Scene {
    rig: Rig,
    victim: Member,
    upstream: FakePeer,
    config: Config,
    _hops_dir: tempfile::TempDir,
}

impl Scene {
    async fn new() -> Self {
        let mut rig = Rig::new(true).await;
        let dir = tempfile::tempdir().unwrap();
        let config = Config { hops_dir: Some(dir.path().into()), ..rig.config(stage(2)) };
        let victim = rig.join(config.clone()).await;
        Self { rig, victim, upstream: FakePeer::new().await, config, _hops_dir: dir }
    }

    /// The victim comes back on its disk.
    async fn restart(&mut self) {
        // A search for no hop waits for the disk.
        self.victim.open(RequestId::default(), 1).await;
        let restarted = self.rig.join(self.config.clone()).await;
        drop(std::mem::replace(&mut self.victim, restarted));
    }

    async fn serve(&mut self, link: &Link, job: &Job) {
        deliver(link, job);
        self.rig.passed_on().await;
    }

    async fn shows(&self, job: &Job) -> bool {
        self.victim.open(job.ticket.ticket.request, 4).await.input.as_ref() == Some(&job.input)
    }

    fn ticket(&self) -> Ticket {
        self.rig.ticket(&[&self.upstream.waypoint(), &self.victim.waypoint], &input(4))
    }

    fn signed_hop(&self, ticket: &Ticket, output: &Tensor, signer: &Identity) -> SignedHop {
        ticket.hop(self.rig.pool.model, stage(1), &[], Digest::of(output)).unwrap().sign(signer)
    }

    /// What an honest first stage would deliver, but with a new output each time.
    fn job(&self, ticket: Ticket) -> Job {
        let input = input(4);
        let signed_hops = vec![self.signed_hop(&ticket, &input, &self.upstream.identity)];
        Job { ticket: self.rig.mac(ticket), signed_hops, input }
    }

    async fn link(&self) -> Link {
        self.upstream.dial(&self.victim.waypoint).await
    }

    /// Hops are served in order, so if a sound job is the next to come out, nothing before it did.
    async fn assert_nothing_was_served(&mut self, link: &Link) {
        let sound = self.job(self.ticket());
        deliver(link, &sound);
        assert_eq!(self.rig.passed_on().await.ticket, sound.ticket);
    }
}

/// Well before a silent stranger's time would run out anyway.
async fn assert_hung_up(link: &Link) {
    timeout(Duration::from_secs(5), link.closed()).await.expect("the link stayed open");
}

#[tokio::test]
async fn an_input_that_its_signed_hop_does_not_cover_is_refused_and_reported() {
    let mut scene = Scene::new().await;
    let link = scene.link().await;
    let spoilers: [fn(&Scene, &mut Job); 6] = [
        |_, job| job.signed_hops.clear(),
        |_, job| job.signed_hops.push(job.signed_hops[0]),
        |_, job| job.input = input(4),
        |scene, job| {
            job.signed_hops =
                vec![scene.signed_hop(&job.ticket.ticket, &job.input, &Identity::generate())];
        },
        |scene, job| {
            let of_another_attempt = scene.ticket();
            job.signed_hops =
                vec![scene.signed_hop(&of_another_attempt, &job.input, &scene.upstream.identity)];
        },
        |scene, job| {
            // The same bytes, and so the same hash, cut into rows of another width.
            job.input = Tensor::new(Element::F32, WIDTH / 2, job.input.bytes().clone()).unwrap();
            job.signed_hops =
                vec![scene.signed_hop(&job.ticket.ticket, &job.input, &scene.upstream.identity)];
        },
    ];
    for spoil in spoilers {
        let mut job = scene.job(scene.ticket());
        spoil(&scene, &mut job);
        deliver(&link, &job);
        assert_eq!(scene.rig.failure().await, Failure::BadHop);
        assert!(scene.victim.open(job.ticket.ticket.request, 4).await.output.is_none());
    }
    scene.assert_nothing_was_served(&link).await;
}

#[tokio::test]
async fn a_ticket_that_is_forged_or_meant_for_others_costs_the_link() {
    let mut scene = Scene::new().await;
    let mut forged = scene.job(scene.ticket());
    forged.ticket = forged
        .ticket
        .ticket
        .mac(&[MacKey::of(&scene.upstream.identity, scene.rig.pool.gateways[0].key); 8]);
    let put_upstream_at = |at: usize, ticket: &mut Ticket| {
        let mut route = ticket.route.to_vec();
        route[at] = scene.upstream.waypoint().into();
        ticket.route = route.into();
    };
    let mut rerouted = scene.job(scene.ticket());
    put_upstream_at(2, &mut rerouted.ticket.ticket);
    let mut for_another = scene.ticket();
    put_upstream_at(1, &mut for_another);
    let no_such_gateway = Ticket { gateway: 9, ..scene.ticket() };
    for job in [forged, rerouted, scene.job(for_another), scene.job(no_such_gateway)] {
        let link = scene.link().await;
        deliver(&link, &job);
        assert_hung_up(&link).await;
    }

    let from_a_bystander = FakePeer::new().await.dial(&scene.victim.waypoint).await;
    deliver(&from_a_bystander, &scene.job(scene.ticket()));
    assert_hung_up(&from_a_bystander).await;
    let link = scene.link().await;
    scene.assert_nothing_was_served(&link).await;
}

#[tokio::test]
async fn an_attempt_is_served_once_however_it_is_replayed() {
    let mut scene = Scene::new().await;
    let (link, ticket) = (scene.link().await, scene.ticket());
    let first = scene.job(ticket.clone());
    deliver(&link, &first);
    scene.rig.passed_on().await;

    let second_face = scene.job(ticket.clone());
    let held_back = scene.job(Ticket { issued_ms: ticket.issued_ms - 60_000, ..scene.ticket() });
    [&first, &second_face, &held_back].into_iter().for_each(|job| deliver(&link, job));
    scene.assert_nothing_was_served(&link).await;
    assert_eq!(scene.victim.open(ticket.request, 4).await.input, Some(first.input));
}

#[tokio::test]
async fn an_attempt_cannot_be_replayed_while_the_gateway_is_redialled() {
    let mut scene = Scene::new().await;
    let (link, ticket) = (scene.link().await, scene.ticket());
    deliver(&link, &scene.job(ticket.clone()));
    scene.rig.passed_on().await;
    scene.victim.gateway.close();
    scene.victim.waypoint = scene.rig.answer_hello(Ok(())).await.1;
    deliver(&link, &scene.job(ticket));
    scene.assert_nothing_was_served(&link).await;
}

#[tokio::test]
async fn tickets_that_were_held_back_push_no_later_hop_off_the_disk() {
    let mut scene = Scene::new().await;
    let link = scene.link().await;
    let mut jobs = (0..).map(|_| scene.job(scene.ticket()));
    let held_back: Vec<_> = jobs.by_ref().take(HOPS_KEPT).collect();
    let (altered, later) = (jobs.next().unwrap(), Vec::from_iter(jobs.take(HOPS_KEPT * 4 / 5)));
    for job in [&altered].into_iter().chain(&held_back).chain(&later) {
        scene.serve(&link, job).await;
    }
    scene.restart().await;
    scene.serve(&scene.link().await, &scene.job(scene.ticket())).await;
    assert!(scene.shows(&altered).await);
}

#[tokio::test]
async fn a_hop_that_its_gateway_asks_to_be_kept_outlasts_any_number_of_later_ones_and_a_restart() {
    let mut scene = Scene::new().await;
    let (link, kept) = (scene.link().await, scene.job(scene.ticket()));
    scene.serve(&link, &kept).await;
    let mut later = Vec::new();
    for count in 1..=2 * HOPS_KEPT {
        later.push(scene.job(scene.ticket()));
        scene.serve(&link, &later[count - 1]).await;
        if count % 300 == 0 {
            let keep = ToVolunteer::Keep(scene.rig.begun.get(), vec![kept.ticket.ticket.request]);
            scene.victim.gateway.call(encode(&keep), LONG).await.unwrap();
        }
    }
    scene.restart().await;
    scene.serve(&scene.link().await, &scene.job(scene.ticket())).await;
    assert!(scene.shows(&kept).await && !scene.shows(&later[100]).await);
}

/// So there is a limit to the room that held-back tickets take.
#[tokio::test]
async fn an_attempt_that_need_no_longer_be_kept_is_not_begun() {
    let mut scene = Scene::new().await;
    let (link, held_back) = (scene.link().await, scene.job(scene.ticket()));
    scene.rig.begun.update(|begun| begun + HOPS_KEPT as u64);
    scene.serve(&link, &scene.job(scene.ticket())).await;
    deliver(&link, &held_back);
    assert_eq!(scene.rig.failure().await, Failure::BadHop);
}

#[tokio::test]
async fn no_ticket_from_before_a_restart_hides_a_hop_or_ages_it() {
    let mut scene = Scene::new().await;
    let (oldest, link) = (scene.job(scene.ticket()), scene.link().await);
    scene.rig.begun.update(|begun| begun + 10 * HOPS_KEPT as u64);
    let altered = scene.job(scene.ticket());
    scene.serve(&link, &altered).await;
    scene.restart().await;
    let link = scene.link().await;
    deliver(&link, &oldest);
    deliver(&link, &scene.job(altered.ticket.ticket.clone()));
    scene.assert_nothing_was_served(&link).await;
    assert!(scene.shows(&altered).await);
}

#[tokio::test]
async fn a_frame_may_be_no_larger_than_a_language_model_s_step() {
    let (mut rig, model) =
        (Rig::new(true).await, Model::open_or_split("tiny".as_ref(), 8).unwrap());
    Arc::make_mut(&mut rig.pool).max_rows = 1 << 15;
    let job_bytes = rig.pool.max_job_bytes(&model);
    assert!(100 * job_bytes < rig.pool.max_message_bytes(1) * 2);
    let member = rig.join(Config { job_bytes, ..rig.config(stage(1)) }).await;
    let link = rig.gateway.dial(&member.waypoint).await;
    deliver(&link, &rig.job(&[&member.waypoint], input(1_024)));
    assert_hung_up(&link).await;
}

#[tokio::test]
async fn only_an_auditor_gets_an_opening() {
    let mut scene = Scene::new().await;
    let (neighbour, job) = (scene.link().await, scene.job(scene.ticket()));
    deliver(&neighbour, &job);
    scene.rig.passed_on().await;
    let request = job.ticket.ticket.request;
    let stranger = FakePeer::new().await.dial(&scene.victim.waypoint).await;
    for link in [&neighbour, &stranger, &scene.victim.gateway] {
        assert!(link.call(ask_to_open(request, 4), LONG).await.is_err());
    }
    assert!(scene.victim.open(request, 4).await.input.is_some());
}

#[tokio::test]
async fn it_says_nothing_to_another_key_at_an_auditors_address() {
    let rig = Rig::new(true).await;
    let (mut impostor, mut pool) = (FakePeer::new().await, Pool::clone(&rig.pool));
    pool.auditors[0].address = impostor.peer().address;
    let config = Config { pool: pool.into(), ..rig.config(stage(1)) };
    let _volunteer = Volunteer::start(config).await.unwrap();
    assert!(timeout(Duration::from_secs(2), impostor.heard.recv()).await.is_err());
}

#[tokio::test]
async fn garbage_and_huge_frames_cost_the_link_and_nothing_else() {
    let mut scene = Scene::new().await;
    for body in [vec![0xff; 100], Vec::new(), vec![0; scene.rig.pool.max_message_bytes(1) + 1]] {
        let link = scene.link().await;
        link.send(body.into()).unwrap();
        assert_hung_up(&link).await;
    }
    let link = scene.link().await;
    scene.assert_nothing_was_served(&link).await;
}
