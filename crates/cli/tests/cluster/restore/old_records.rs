//! Records that a snapshot has made needless.

use super::*;

/// Has stopped, with a snapshot that makes the first records unneeded.
fn with_a_snapshot() -> Network {
    let mut network = Network::brisk();
    let payment = Unsigned::transfer(Chain::new(1).unwrap(), Address::repeat_byte(7), 1);
    let payment = payment.sign(dev_accounts()[0], 0, &mut Signer::new(0), ChainIds::TEST);
    // Slots this short can outrun the verifiers on a busy machine.
    let gateway = Http::new(&network.cluster.url(0), Duration::from_secs(10));
    until("the index has a row to come", || {
        gateway
            .call::<Value>(
                Some(payment.home),
                "eth_sendRawTransactionSync",
                json!([payment.raw, null, {"resend": true}]),
            )
            .ok()
    });
    let taken = network.first_snapshot();
    until("its slot is archived", || {
        (network.cluster.status()["archived_slot"].as_u64()? >= taken).then_some(())
    });
    network.stop_once_archived();
    network
}

/// A socket is listed like a file, and not even root can read it.
fn put_out_of_reach(record: &Path) {
    fs::remove_file(record).unwrap();
    mknodat(CWD, record, FileType::Socket, Mode::RUSR, 0).unwrap();
}

fn count_opens(file: &Path, act: impl FnOnce()) -> usize {
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    // Closes are watched too, so that opens in a row do not count as one.
    inotify::add_watch(&watcher, file, inotify::WatchFlags::OPEN | inotify::WatchFlags::CLOSE_NOWRITE)
        .unwrap();
    act();
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(&watcher, &mut buffer);
    let is_open =
        std::iter::from_fn(|| Some(events.next().ok()?.events().contains(inotify::ReadFlags::OPEN)));
    is_open.filter(|is_open| *is_open).count()
}

#[test]
fn old_records_may_be_damaged_or_out_of_reach_while_a_snapshot_is_whole() {
    let network = with_a_snapshot();
    network.lose_voters();
    network.save("saved");
    (1..20).filter(|slot| *slot != 5).for_each(|slot| put_out_of_reach(&network.record(slot)));
    fs::write(network.record(5), []).unwrap();
    assert!(network.restore_all(&[]).contains("18 old records are out of reach"));
    let newest = (20..).take_while(|&slot| network.record(slot).exists()).last().unwrap();
    put_out_of_reach(&network.record(newest));
    assert!(
        network
            .restore(1, &["--force"])
            .contains(&format!("cannot read the archived record of slot {newest}"))
    );

    network.load("saved");
    let whole = network.records(1..=60);
    whole.iter().for_each(|(path, _)| fs::write(path, []).unwrap());
    let reads = count_opens(&network.record(60), || drop(network.restore_all(&[])));
    assert!((1..15).contains(&reads), "the last damaged record was read {reads} times");
    assert_eq!(changed(&whole), 0);

    network.load("saved");
    fs::remove_dir_all(network.path("data")).unwrap();
    damage(&network.record(5));
    for objects in ["state", "index"] {
        assert!(network.restore(0, &[]).contains("the archive lacks 0 of those"));
        let files = fs::read_dir(network.folder().join("shards").join(objects)).unwrap();
        let files = Vec::from_iter(files.map(|file| file.unwrap().path()));
        files.iter().for_each(|file| damage(file));
        assert!(network.restore(1, &[]).contains("slot 5 is damaged"));
        files.iter().for_each(|file| damage(file));
    }
}

#[test]
fn nothing_is_set_aside_because_later_records_cannot_be_read() {
    let network = with_a_snapshot();
    fs::remove_dir_all(network.path("data")).unwrap();
    let (older, hidden) = (network.records(1..3), network.records(3..6));
    hidden.iter().for_each(|(path, _)| put_out_of_reach(path));
    for flags in [&[][..], &["--force"]] {
        assert!(network.restore(1, flags).contains("cannot read the archived record of slot 3"));
    }
    assert!(!network.path("data/log-0/log").exists());
    hidden.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    put_back(&hidden);
    network.restore_all(&[]);
    assert_eq!(changed(&older), 0);
}

#[test]
fn nothing_is_set_aside_for_one_wrong_answer() {
    let network = with_a_snapshot();
    fs::remove_dir_all(network.path("data")).unwrap();
    let whole = network.records(5..6);
    fs::remove_file(network.record(1)).unwrap();
    mknodat(CWD, network.record(1), FileType::Fifo, Mode::RWXU, 0).unwrap();
    // That pipe holds the scan up, once it has read the first few records, until the archive has changed.
    let refuses_at = |slot: u64, change: Box<dyn FnOnce() + Send>| {
        let (watcher, pipe) = (inotify::init(inotify::CreateFlags::CLOEXEC).unwrap(), network.record(1));
        inotify::add_watch(&watcher, network.record(5), inotify::WatchFlags::CLOSE_NOWRITE).unwrap();
        let changing = std::thread::spawn(move || {
            inotify::Reader::new(&watcher, &mut [MaybeUninit::uninit(); 4096]).next().unwrap();
            change();
            fs::File::options().read(true).write(true).open(pipe).unwrap()
        });
        let refusal = network.restore(1, &[]);
        assert!(refusal.contains(&format!("cannot read the archived record of slot {slot},")), "{refusal}");
        changing.join().unwrap();
    };

    fs::write(network.record(5), []).unwrap();
    let (mended, listed) = (whole.clone(), network.record(50));
    refuses_at(5, Box::new(move || put_back(&mended)));
    refuses_at(50, Box::new(|| fs::remove_file(listed).unwrap()));
    assert_eq!(changed(&whole), 0);
}
