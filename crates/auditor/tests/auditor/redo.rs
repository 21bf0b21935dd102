//! Volunteers compute again the tensors that both of their holders have lost.

use parking_lot::Mutex;

use super::*;

/// Has lost its hop. It computes that output again, or with none, seems to for ever.
struct Blank {
    output: Option<Tensor>,
    unanswered: Mutex<Vec<Reply>>,
}

impl Handler for Blank {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        let Some(reply) = reply else { return };
        match (decode(&body).unwrap(), self.output.clone()) {
            (ToVolunteer::Redo(_), None) => self.unanswered.lock().push(reply),
            (ToVolunteer::Redo(_), output) => reply.send(encode(&Opening { input: None, output })),
            _ => reply.send(encode(&Opening::default())),
        }
    }
}

/// Runs the clock fast, a second at a time, and leaves the sockets time in between.
async fn hurry() -> ! {
    tokio::time::pause();
    loop {
        let pause = || std::thread::sleep(Duration::from_millis(2));
        tokio::task::spawn_blocking(pause).await.unwrap();
        tokio::time::advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn one_that_stalls_takes_no_time_from_an_honest_pair_behind_it() {
    let mut rig = Rig { patient: true, ..Rig::new() };
    let tensors = rig.tensors(1.0, |_, y| y);
    let (stalling, honest) = (1..3, 4..6);
    for (at, identity) in rig.route.clone().into_iter().enumerate() {
        let (input, output) = (Some(tensors[at].clone()), Some(tensors[at + 1].clone()));
        if stalling.contains(&at) || honest.contains(&at) {
            let output = output.filter(|_| honest.contains(&at));
            rig.join_as(identity, Blank { output, unanswered: Mutex::default() }).await;
        } else {
            rig.join(identity, Opening { input, output }).await;
        }
    }
    let link = rig.dial(rig.gateway.clone(), Opening::default()).await;
    let call = encode(&ToAuditor::Audit(rig.job(&tensors).into()));
    let reply = tokio::select! {
        reply = link.call(call, Duration::MAX) => reply.unwrap(),
        never = hurry() => never,
    };
    let (findings, end) = decode::<AuditReply>(&reply).unwrap().unwrap();
    assert_eq!(findings.cleared(), StageSet::first(STAGES_DEFAULT).without(StageSet::at(stalling)));
    assert_eq!(end.lost, StageSet::at(1..2));
}

/// Has lost its hops, and takes so long to compute that output again for each call.
struct Slow(Tensor, Duration);

impl Handler for Slow {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        let Some(reply) = reply else { return };
        let ToVolunteer::Redo(_) = decode(&body).unwrap() else {
            return reply.send(encode(&Opening::default()));
        };
        let (output, takes) = (Some(self.0.clone()), self.1);
        tokio::spawn(async move {
            tokio::time::sleep(takes).await;
            reply.send(encode(&Opening { input: None, output }));
        });
    }
}

/// Four rechecks at once need an output of the second stage, which takes so many `minutes` for each.
/// Gives what they have sought in vain.
async fn four_rechecks(minutes: u64) -> Vec<StageSet> {
    let mut rig = Rig { patient: true, ..Rig::new() };
    let tensors = rig.tensors(1.0, |_, y| y);
    for (at, identity) in rig.route.clone().into_iter().enumerate() {
        let (input, output) = (Some(tensors[at].clone()), Some(tensors[at + 1].clone()));
        match at {
            1 => {
                rig.join_as(identity, Slow(tensors[2].clone(), Duration::from_secs(60 * minutes)))
                    .await;
            }
            2 => _ = rig.join(identity, Opening { input: None, output }).await,
            _ => _ = rig.join(identity, Opening { input, output }).await,
        }
    }
    let link = rig.dial(rig.gateway.clone(), Opening::default()).await;
    let calls = [(); 4].map(|()| encode(&ToAuditor::Audit(rig.job(&tensors).into())));
    let replies = tokio::select! {
        replies = futures::future::join_all(calls.map(|it| link.call(it, Duration::MAX))) => replies,
        never = hurry() => never,
    };
    let lost = |reply: Bytes| decode::<AuditReply>(&reply).unwrap().unwrap().1.lost;
    replies.into_iter().map(|reply| lost(reply.unwrap())).collect()
}

#[tokio::test]
async fn the_time_that_a_lost_hop_waits_behind_others_is_not_held_against_their_volunteer() {
    assert_eq!(four_rechecks(4).await, [StageSet::NONE; 4]);
}

#[tokio::test]
async fn but_no_one_hop_may_take_over_ten_minutes() {
    assert_eq!(four_rechecks(11).await, [StageSet::at(1..2); 4]);
}
