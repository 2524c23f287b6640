//! Imports into a directory, judged by alloy's roots and by the state that the same accounts give when listed.

use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use alloy_trie::{
    TrieAccount,
    root::{state_root_unhashed, storage_root_unhashed},
};
use flotilla_chain::leaves;
use flotilla_import::{Error, Import, Limits, Manifest, Progress, Store, WithImports, checks::published};
use flotilla_machine::COIN_LOG_ADDRESS;
use flotilla_protocol::{
    Chain, Key, SYSTEM_ADDRESS, Shard,
    genesis::{Alloc, Genesis, GenesisAccount, GenesisState},
};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, io::Read, path::PathBuf};
use tempfile::TempDir;

const CHAIN: Chain = Chain::new(3).unwrap();
const LARGE: Address = Address::repeat_byte(0xaa);
const SMALL: Address = Address::repeat_byte(0xbb);
const TIGHT: Limits = Limits { held_slots: 100, sort_bytes: 500, piece_bytes: 1_000 };

fn contract(slots: u64) -> GenesisAccount {
    let storage = (0..slots)
        .map(|n| (U256::from(n), U256::from_be_bytes(keccak256(n.to_be_bytes()).0) >> (n % 250) | U256::ONE));
    GenesisAccount { storage: storage.collect(), ..GenesisAccount::contract(Bytes::from([0x5f; 300])) }
}

/// With 3,000 of each, the large contract's slots and the accounts have hashes of every first byte.
fn accounts(count: u64) -> Alloc {
    let user = |n: u64| GenesisAccount {
        balance: U256::from(n),
        nonce: U64::from(n % 3),
        ..GenesisAccount::default()
    };
    let users = (0..count).map(|n| (Address::from_word(keccak256(n.to_be_bytes())), user(n)));
    users.chain([(LARGE, contract(count)), (SMALL, contract(150))]).collect()
}

fn trie_account(account: &GenesisAccount) -> TrieAccount {
    let storage_root =
        storage_root_unhashed(account.storage.iter().map(|(&slot, &word)| (slot.into(), word)));
    TrieAccount {
        nonce: account.nonce.to(),
        balance: account.balance,
        storage_root,
        code_hash: keccak256(&account.code),
    }
}

fn root(accounts: &Alloc) -> B256 {
    state_root_unhashed(accounts.iter().map(|(&address, account)| (address, trie_account(account))))
}

/// As geth writes it, with the address after the storage.
fn dumped(address: Address, account: &GenesisAccount) -> String {
    let TrieAccount { nonce, balance, storage_root, code_hash } = trie_account(account);
    let pair = |(&slot, word): (&U256, &U256)| {
        (B256::from(slot), alloy_primitives::hex::encode(word.to_be_bytes_trimmed_vec()))
    };
    let (code, storage) = (&account.code, json!(BTreeMap::from_iter(account.storage.iter().map(pair))));
    let held = if code.is_empty() && account.storage.is_empty() {
        String::new()
    } else {
        format!(r#""code":"{code}","storage":{storage},"#)
    };
    format!(
        r#"{{"balance":"{balance}","nonce":{nonce},"root":"{storage_root}","codeHash":"{code_hash}",{held}"address":"{address:#x}","key":"{}"}}"#,
        keccak256(address)
    )
}

fn lines(accounts: &Alloc) -> String {
    let lines = accounts.iter().map(|(&address, account)| dumped(address, account) + "\n");
    format!("{}\n{}", json!({"root": root(accounts)}), String::from_iter(lines))
}

fn whole(accounts: &Alloc) -> Value {
    let listed = accounts
        .iter()
        .map(|(&address, account)| (address.to_string(), dumped(address, account).parse::<Value>().unwrap()));
    json!({"root": format!("{:x}", root(accounts)), "accounts": BTreeMap::from_iter(listed)})
}

struct Place {
    dir: TempDir,
    store: Store,
    runtime: tokio::runtime::Runtime,
}

impl Place {
    fn new() -> Self {
        let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
        let store =
            runtime.block_on(async { Store::open(&format!("file://{}", dir.path().display()), None) });
        Self { dir, store: store.unwrap(), runtime }
    }

    fn import_with(
        &self,
        dump: impl Read,
        change: impl FnOnce(&mut Import),
    ) -> Result<(B256, Manifest), Error> {
        let (store, scratch, progress) = (&self.store, self.dir.path(), &Progress::default());
        let mut import = Import {
            store: Some(store),
            chain: CHAIN,
            block: 7,
            is_edited: false,
            without: [].into(),
            scratch,
            limits: TIGHT,
            progress,
        };
        change(&mut import);
        import.run(dump)
    }

    fn import(&self, dump: impl AsRef<[u8]>) -> Result<(B256, Manifest), Error> {
        self.import_with(dump.as_ref(), |_| {})
    }

    fn state(&self, hash: B256) -> WithImports {
        WithImports::new(Box::new(Genesis::default()), self.store.clone(), [(CHAIN, hash)]).unwrap()
    }

    /// In the order in which four shards are given them.
    fn leaves(&self, hash: B256) -> Result<Vec<(B256, Vec<u8>)>, String> {
        let (state, mut all) = (self.state(hash), Vec::new());
        for piece in Shard::all(CHAIN, 2).flat_map(|shard| state.imported(shard).unwrap().unwrap().pieces) {
            let piece = piece.map_err(|error| error.to_string())?;
            all.extend(leaves::decode(&piece).unwrap().iter().map(|leaf| (*leaf.path, leaf.value.to_vec())));
        }
        Ok(all)
    }

    fn object(&self, name: &str) -> PathBuf {
        self.dir.path().join("imported/3").join(name)
    }
}

fn listed_state(accounts: &Alloc) -> BTreeMap<Key, flotilla_protocol::Value> {
    let (mut state, built_in) = (
        Genesis { alloc: accounts.clone(), ..Genesis::default() }.state(CHAIN),
        Genesis::default().state(CHAIN),
    );
    state.retain(|key, _| !built_in.contains_key(key));
    state
}

fn listed_leaves(accounts: &Alloc) -> Vec<(B256, Vec<u8>)> {
    let leaves =
        listed_state(accounts).into_iter().map(|(key, value)| (key.path(), value.leaf_bytes().unwrap()));
    Vec::from_iter(BTreeMap::from_iter(leaves))
}

#[test]
fn a_dump_gives_the_leaves_of_its_accounts_whether_or_not_they_fit_in_memory() {
    let (place, accounts) = (Place::new(), accounts(3_000));
    for limits in [TIGHT, Limits::default()] {
        let (hash, manifest) =
            place.import_with(lines(&accounts).as_bytes(), |it| it.limits = limits).unwrap();
        assert_eq!(place.leaves(hash).unwrap(), listed_leaves(&accounts));
        assert_eq!((manifest.state_root, manifest.supply), (root(&accounts), U256::from(2_999 * 1_500)));
        assert_eq!(manifest.keys(), listed_state(&accounts).len() as u64);

        // The commands read from inside their runtime.
        let held = place.runtime.block_on(async { place.state(hash).into_memory().unwrap() });
        assert!(listed_state(&accounts).into_iter().all(|(key, value)| held.get(CHAIN, &key) == Some(value)));
        assert_eq!(held.get(CHAIN, &Key::Storage(SMALL, U256::from(150))), None);
        let found = place.store.accounts_among(CHAIN, &manifest, [Address::ZERO, SMALL, LARGE].into_iter());
        assert_eq!(found.unwrap(), [LARGE, SMALL].into());
    }
}

#[test]
fn every_form_of_one_state_gives_the_same_objects() {
    let (place, accounts) = (Place::new(), accounts(5));
    let (by_line, whole) = (lines(&accounts), whole(&accounts));
    let hash = place.import(&by_line).unwrap().0;
    let mut backwards = Vec::from_iter(by_line.lines());
    backwards[1..].reverse();
    for form in [
        format!("\u{feff}{}\r\n\r\n", by_line.replace('\n', "\r\n")),
        backwards.join("\n"),
        whole.to_string(),
        format!("{whole:#}"),
        json!(accounts).to_string(),
        json!({"config": {"chainId": 1}, "nonce": "0x42", "alloc": accounts}).to_string(),
        json!({"block": {"number": "0x7"}, "accounts": accounts, "blocks": []}).to_string(),
        json!({"block": 7, "accounts": accounts}).to_string(),
    ] {
        assert_eq!(place.import(&form).unwrap().0, hash, "{form:.200}");
    }
}

#[test]
fn a_dump_that_is_cut_anywhere_is_refused_and_changes_nothing() {
    let (place, accounts) = (Place::new(), accounts(3));
    let hash = place.import(lines(&accounts)).unwrap().0;
    for dump in [lines(&accounts), whole(&accounts).to_string()] {
        let dump = dump.trim_end();
        for end in (0..dump.len())
            .step_by(499)
            .chain(dump.match_indices('\n').map(|(at, _)| at + 1))
            .chain([dump.len() - 1])
        {
            let error = place.import(&dump[..end]).unwrap_err().to_string();
            assert!(error.contains(if end == 0 { "empty" } else { "cut short" }), "{end}: {error}");
        }
    }
    assert_eq!(place.store.newest().unwrap()[&CHAIN].0, hash);
}

#[test]
fn each_fault_of_a_dump_is_named() {
    let (place, accounts) = (Place::new(), accounts(3));
    let (dump, large) = (lines(&accounts), dumped(LARGE, &accounts[&LARGE]));
    let (header, body) = dump.split_once('\n').unwrap();
    let with = |address, account| lines(&Alloc::from([(address, account)]));
    let coded = |code: &[u8]| GenesisAccount::contract(Bytes::copy_from_slice(code));
    let slot = |n| format!(r#""{}":"#, B256::with_last_byte(n));
    let twice = |slots| {
        format!(
            r#"{{"{SMALL}":{{"nonce":1,"storage":{{{}"0x1":"0x1"}}}}}}"#,
            String::from_iter((0..slots).map(|n| slot(n) + r#""0x1","#))
        )
    };
    for (text, cause) in [
        (dump.replace(r#""balance":"2""#, r#""balance":"3""#), "but the dump names"),
        (dump.replace(&slot(140), &slot(200)), "slots whose preimages it lacks"),
        (dump.replace(r#""code":"0x5f"#, r#""code":"0x00"#), "dump the code too"),
        (dump.replace(&format!(r#""address":"{LARGE:#x}","#), ""), "--cache.preimages"),
        (dump.replace(&format!("{LARGE:#x}"), &Address::ZERO.to_string()), "`key` is not the hash"),
        (whole(&accounts).to_string().replace(&LARGE.to_string(), "pre(0x01)"), "--cache.preimages"),
        (format!("{dump}{large}"), "it is listed twice"),
        (format!("{dump}{dump}"), "missing field `address`"),
        (format!("{0}{0}", whole(&accounts)), "more after the dump's end"),
        (format!("INFO Trie dumping started\n{dump}"), "line 1 column 1"),
        (twice(2), "a slot twice"),
        (twice(200), "a slot twice"),
        (body.into(), "no first line with its `root`"),
        (format!("{header}\n{}", large.replace("balance", "balanse")), "unknown field `balanse`"),
        (json!({"accounts": {}, "next": "AAE="}).to_string(), "only a part"),
        (json!({SMALL.to_string(): {"nonce": 1, "storage": {"0x1": "10"}}}).to_string(), "decimal or hex"),
        (format!(r#"{{"root":"{}"#, "0".repeat(18 << 20)), "over 16 MiB"),
        ("{\0\"\0".into(), "UTF-16"),
        ("PK\u{3}\u{4}".into(), "compressed"),
        (with(SYSTEM_ADDRESS, coded(&[0])), "the system contract's address"),
        (with(COIN_LOG_ADDRESS, coded(&[0])), "forge coin logs"),
        (with(SMALL, coded(&[0xef, 0xf1, 0])), "a proxy's code"),
        (with(SMALL, coded(&[0; 24_577])), "bytes of code"),
        (
            with(SMALL, GenesisAccount { storage: contract(1).storage, ..GenesisAccount::default() }),
            "neither `code` nor a `nonce`",
        ),
        (with(SMALL, GenesisAccount { balance: U256::MAX, ..GenesisAccount::default() }), "2^255"),
    ] {
        let error = place.import(text).unwrap_err().to_string();
        assert!(error.contains(cause), "expected {cause:?}: {error}");
    }
    assert!(matches!(place.store.newest(), Err(Error::Empty(_))));
    let edited = place.import_with(body.as_bytes(), |it| it.is_edited = true).unwrap().0;
    assert_eq!(place.leaves(edited).unwrap(), listed_leaves(&accounts));
}

#[test]
fn accounts_are_left_out_after_the_root_is_checked() {
    let (place, mut accounts, public) = (Place::new(), accounts(3), published().last().unwrap());
    let dust = GenesisAccount { balance: U256::from(100), ..GenesisAccount::default() };
    accounts.extend([(public, dust.clone()), (SYSTEM_ADDRESS, dust)]);
    let dump = lines(&accounts);
    let without =
        |addresses: &[Address]| place.import_with(dump.as_bytes(), |it| it.without.extend(addresses));
    assert_eq!(without(&[SYSTEM_ADDRESS]).unwrap().1.exposed, [public]);
    assert!(matches!(without(&[SYSTEM_ADDRESS, Address::ZERO]), Err(Error::NotListed(Address::ZERO))));

    let (hash, manifest) = without(&[SYSTEM_ADDRESS, public, SMALL]).unwrap();
    assert_eq!(
        (manifest.state_root, manifest.supply, manifest.exposed.len()),
        (root(&accounts), U256::from(3), 0)
    );
    accounts.retain(|address, _| !manifest.left_out.contains(address));
    assert_eq!((accounts.len(), place.leaves(hash).unwrap()), (4, listed_leaves(&accounts)));
}

#[test]
fn a_lost_object_is_an_error_until_the_dump_is_imported_again() {
    let (place, accounts) = (Place::new(), accounts(5));
    let hash = place.import(lines(&accounts)).unwrap().0;
    let piece = fs::read_dir(place.object("leaves")).unwrap().next().unwrap().unwrap().path();
    fs::write(&piece, "").unwrap();
    assert!(place.leaves(hash).unwrap_err().contains("is damaged"));
    fs::remove_file(&piece).unwrap();
    assert!(place.leaves(hash).unwrap_err().contains("is missing"));
    assert!(matches!(place.store.newest(), Err(Error::Lost { .. })));
    fs::remove_file(place.object("newest")).unwrap();
    assert!(matches!(place.store.newest(), Err(Error::Unfinished(CHAIN))));

    place.import(lines(&accounts)).unwrap();
    assert_eq!(place.leaves(place.store.newest().unwrap()[&CHAIN].0).unwrap(), listed_leaves(&accounts));
}

#[test]
fn each_archive_gets_a_copy_which_is_mended_and_outlasts_the_import() {
    let (mut place, accounts) = (Place::new(), accounts(5));
    let hash = place.import(lines(&accounts)).unwrap().0;
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let urls = dirs.each_ref().map(|dir| flotilla_archive::init_directory(dir.path()).unwrap());
    let archive = flotilla_archive::Archive::open(&urls, None, &Default::default()).unwrap();
    place.store = place.store.copied_to(&archive);
    let objects = place.store.objects(CHAIN, hash).unwrap();
    let pass = || -> Result<u64, Error> {
        objects.iter().map(|object| Ok(place.runtime.block_on(place.store.mend(object))?.1)).sum()
    };
    assert_eq!([pass().unwrap(), pass().unwrap()], [2 * objects.len() as u64, 0]);

    let piece = fs::read_dir(place.object("leaves")).unwrap().next().unwrap().unwrap().file_name();
    let copies = dirs.each_ref().map(|dir| dir.path().join(format!("imported/{CHAIN}/leaves")).join(&piece));
    fs::remove_dir_all(place.dir.path().join("imported")).unwrap();
    fs::write(&copies[0], "rot").unwrap();
    assert_eq!(place.leaves(hash).unwrap(), listed_leaves(&accounts));
    assert_eq!(pass().unwrap(), 1);
    assert_eq!(fs::read(&copies[0]).unwrap(), fs::read(&copies[1]).unwrap());
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    assert!(matches!(pass(), Err(Error::Lost { .. })));
}

#[test]
fn an_import_ends_though_its_store_refuses_to_delete() {
    use std::io::{BufRead, BufReader, Write};
    let (mut place, listener) = (Place::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (url, root) = (
        format!("s3://b?endpoint=http://{}&region=r", listener.local_addr().unwrap()),
        place.dir.path().to_owned(),
    );
    // It lists nothing, and puts each object where a directory's store would.
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten().map(BufReader::new) {
            let head =
                Vec::from_iter(socket.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let mut body = vec![0; length.unwrap_or(0)];
            socket.read_exact(&mut body).unwrap();
            let (status, answer) = match Vec::from_iter(head[0].split(' '))[..] {
                ["PUT", key, _] => {
                    let path = root.join(&key["/b/".len()..]);
                    fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, body)).unwrap();
                    (200, "")
                }
                ["GET", ..] => (200, "<ListBucketResult></ListBucketResult>"),
                _ => (403, ""),
            };
            let head = format!(
                "HTTP/1.1 {status} -\r\nETag: 1\r\nConnection: close\r\nContent-Length: {}",
                answer.len()
            );
            write!(socket.get_mut(), "{head}\r\n\r\n{answer}").unwrap();
        }
    });
    let keys = flotilla_archive::S3Keys { id: "none".into(), secret: "none".into(), token: None };
    let bucket = place.runtime.block_on(async { Store::open(&url, Some(keys)) }).unwrap();
    let stored = std::mem::replace(&mut place.store, bucket);
    assert!(place.import("{").is_err());
    assert!(matches!(stored.newest(), Err(Error::Empty(_))));
    let hash = place.import(lines(&accounts(3))).unwrap().0;
    assert_eq!(stored.newest().unwrap()[&CHAIN].0, hash);
}
