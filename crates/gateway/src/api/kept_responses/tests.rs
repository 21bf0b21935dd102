use std::{fs, path::Path};

use aes_siv::{KeyInit, siv::Aes128Siv};
use hearthmesh_host::Keyring;
use hearthmesh_protocol::{Identity, RoleSecret, encode};
use rand::distr::{Alphanumeric, SampleString};

use super::*;

const SECRET: RoleSecret = RoleSecret([7; 32]);

impl Store {
    fn for_tests(dir: &Path, bytes_max: u64) -> Self {
        let secrets =
            RoleSecrets::new(Keyring::new(Arc::default(), None), Identity::generate(), SECRET);
        Self::in_folder(dir, secrets, AnswerBook::for_tests(), bytes_max)
    }
}

fn started(dir: &Path, bytes_max: u64) -> Arc<Store> {
    let store = Arc::new(Store::for_tests(dir, bytes_max));
    store.start();
    store
}

/// The id of a new response, if it is called stored.
async fn store_one(store: &Arc<Store>, user: UserId, input: String) -> Option<String> {
    let id = store.book.open(user, &[]).id.clone();
    let output = vec![json!({ "id": format!("msg_0_{id}") })];
    store.shelf(user).store(id.clone(), input, output).await.then_some(id)
}

#[tokio::test]
async fn a_response_is_its_own_users_and_a_flood_is_refused_and_pushes_out_nothing() {
    let (dir, [ada, flooder, newcomer]) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(UserId));
    let store = started(dir.path(), 4 << 20);
    store.table.opened().await;
    let id = store_one(&store, ada, "[1]".into()).await.unwrap();
    let (mut floods, flood) =
        (Vec::new(), || json!([Alphanumeric.sample_string(&mut rand::rng(), 50_000)]));
    for _ in 0..100 {
        floods.extend(store_one(&store, flooder, flood().to_string()).await);
    }
    assert!((10..30).contains(&floods.len()) && store.table.bytes(0).0 < 1 << 20);
    for id in floods {
        assert!(store.read(flooder, &id).await.unwrap().is_some());
    }
    assert!(store_one(&store, newcomer, flood().to_string()).await.is_some());

    let item = format!(r#"{{"id":"msg_0_{id}"}}"#);
    assert_eq!(store.read(ada, &id).await, Some(Some(format!("[1,{item}]"))));
    assert_eq!(store.read(ada, &format!("msg_0_{id}")).await, Some(Some(format!("[{item}]"))));
    assert_eq!(store.read(flooder, &id).await, Some(None));
}

#[tokio::test]
async fn the_files_of_format_3_are_taken_in_but_for_those_of_a_secret_that_is_not_known_yet() {
    let (dir, ada) = (tempfile::tempdir().unwrap(), UserId(1));
    let (folder, id) =
        (dir.path().join("responses"), AnswerBook::for_tests().open(ada, &[]).id.clone());
    let mut cipher = Aes128Siv::new(&SECRET.derive("hearthmesh kept responses").into());
    let sealed = cipher.encrypt([[0; 0]; 0], &encode(&(ada, &id, "[1]"))).unwrap();
    fs::create_dir(&folder).unwrap();
    for (name, number, sealed) in
        [("sound", 0, &*sealed), ("cut", 0, &sealed[..9]), ("later", 1, &sealed)]
    {
        fs::write(folder.join(name), [&[number, 0], sealed].concat()).unwrap();
    }
    let store = started(dir.path(), 0);
    _ = store.secrets_tried.subscribe().wait_for(|it| *it > 0).await;
    assert_eq!(store.read(ada, &id).await, Some(Some("[1]".into())));
    let left = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name()));
    assert_eq!(left, ["later"]);
}

#[test]
fn a_response_is_dropped_only_once_both_clocks_call_it_old() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::for_tests(dir.path(), 0);
    let dates = Dates { stored_ms: 5_000, expires_ms: 7_000 };
    store.table.import(&[store.seal(((4, 1, 0, 0), 0), dates, "[]")]).unwrap();
    let is_kept = [(5_000, 9_000), (9_000, 7_000), (9_000, 9_000)].map(|times| {
        store.drop_before(times).unwrap();
        store.table.bytes(1).1 > 0
    });
    assert_eq!(is_kept, [true, true, false]);
}
