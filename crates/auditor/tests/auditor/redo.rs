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
