//! A request of one step on machines that are suddenly busy, so that its volunteers are taken for gone in turn.

use hearthmesh_dispatch::{Action, Event, Session, SessionError, Steps};
use hearthmesh_protocol::RequestId;

use crate::pool::{Pool, REAL};

/// Gives the attempt that this `event` opens, and the result that it brings.
fn tell(
    pool: &mut Pool,
    session: &mut Session,
    event: Event,
) -> (Option<RequestId>, Option<Result<(), SessionError>>) {
    let (mut opened, mut result, dispatcher) = (None, None, &mut pool.gateways[0]);
    session.handle(pool.now_ms, dispatcher, event);
    while let Some(action) = session.poll() {
        match action {
            Action::Open(it) => opened = Some(it.request),
            Action::Pick(_) => {
                session.handle(pool.now_ms, dispatcher, Event::Picked { is_last: true })
            }
            Action::Done(it) => result = Some(it),
            _ => {}
        }
    }
    (opened, result)
}

/// With its last attempt.
fn out_of_tries(pool: &mut Pool) -> (Session, RequestId) {
    let mut session = Session::new(pool.now_ms, &pool.gateways[0], REAL, Steps::One);
    let mut last = tell(pool, &mut session, Event::Tick).0.unwrap();
    for tries in 1.. {
        match tell(pool, &mut session, Event::Stranded(last)) {
            (Some(next), None) if tries < 12 => last = next,
            other => {
                assert_eq!((tries, other), (12, (None, None)));
                break;
            }
        }
    }
    (session, last)
}

#[test]
fn a_request_that_is_out_of_tries_takes_what_a_stranded_one_brings_back() {
    let pool = &mut Pool::new(2, 1, 1);
    let (mut session, last) = out_of_tries(pool);
    assert_eq!(tell(pool, &mut session, Event::Returned(last)), (None, Some(Ok(()))));
}

#[test]
fn it_fails_at_its_deadline_if_none_does() {
    let pool = &mut Pool::new(2, 1, 1);
    let ((mut session, _), began_ms) = (out_of_tries(pool), pool.now_ms);
    pool.now_ms = session.next_alarm_ms().unwrap();
    assert!(pool.now_ms < began_ms + 30_000);
    assert_eq!(tell(pool, &mut session, Event::Tick), (None, Some(Err(SessionError::Failed))));
}
