use crate::{mock::*, support::*};
use bytes::Bytes;
use flotilla_archive::{Archive, ArchiveError, Finding, init};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

async fn on_mock() -> (Archive, Arc<MockS3>) {
    let mock = MockS3::start().await;
    let url = init(&mock.url, keys()).await.unwrap();
    (Archive::open(&[url], keys(), &params()).unwrap(), mock)
}

/// Starts more large uploads than the runtime has blocking threads. None is answered.
fn a_thread_is_left_by_uploads_that_wait(patience: Duration) -> bool {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(200).enable_all().build().unwrap();
    let is_left = runtime.block_on(async {
        let ((archive, mock), bytes) = (on_mock().await, Bytes::from(vec![0; 300 << 10]));
        *mock.faults.lock() = |method, _| (method == "PUT").then_some(Fault::Hang);
        for _ in 0..25 {
            let (archive, bytes) = (archive.clone(), bytes.clone());
            tokio::spawn(async move {
                join_all((0..10).map(|_| timeout(patience, archive.put_object("a", bytes.clone())))).await
            });
            sleep(Duration::from_millis(100)).await;
        }
        timeout(Duration::from_secs(10), spawn_blocking(|| ())).await.is_ok()
    });
    runtime.shutdown_background();
    is_left
}

#[test]
fn uploads_that_hang_leave_threads_for_the_nodes_own_disk() {
    assert!(a_thread_is_left_by_uploads_that_wait(Duration::from_secs(3600)));
}

#[test]
fn uploads_that_were_given_up_leave_threads_for_the_nodes_own_disk() {
    assert!(a_thread_is_left_by_uploads_that_wait(Duration::from_millis(100)));
}

async fn record_survives_setting_aside(faults: fn(&str, &str) -> Option<Fault>) {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info, record.clone()).await.unwrap();
    *mock.faults.lock() = faults;
    let outcome = archive.set_aside(1).await;
    assert_eq!(archive.record(1).await.expect("the only copy was deleted").1, record);
    assert!(outcome.is_err());

    *mock.faults.lock() = |_, _| None;
    archive.set_aside(1).await.unwrap();
    assert_eq!(archive.hash_of(1).await.unwrap(), None);
    assert!(mock.objects.lock().keys().any(|key| key.contains(".stranded-")));
}

#[tokio::test]
async fn a_conflict_does_not_delete_a_record_that_is_being_set_aside() {
    record_survives_setting_aside(|method, _| (method == "PUT").then_some(Fault::Status(409))).await;
}

#[tokio::test]
async fn a_lost_write_does_not_delete_a_record_that_is_being_set_aside() {
    record_survives_setting_aside(|method, _| (method == "PUT").then_some(Fault::Status(200))).await;
}

#[tokio::test]
async fn a_conflict_never_counts_as_a_write() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    *mock.faults.lock() = |method, _| (method == "PUT").then_some(Fault::Status(409));
    assert!(archive.write(info, record).await.is_err());
    assert!(archive.leave("remains", 1, &7).await.is_err());
    assert!(archive.put_object("a", "contents".into()).await.is_err());
}

#[tokio::test]
async fn mending_never_leaves_a_slot_empty() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info.clone(), record.clone()).await.unwrap();
    mock.objects.lock().iter_mut().find(|(key, _)| key.ends_with(".record")).unwrap().1.pop();
    *mock.faults.lock() =
        |method, key| (method == "PUT" && key.ends_with(".record")).then_some(Fault::Status(409));
    assert!(archive.write(info.clone(), record.clone()).await.is_err());
    assert_eq!(archive.info(1).await.unwrap(), info);
    *mock.faults.lock() = |_, _| None;
    archive.write(info, record.clone()).await.unwrap();
    assert_eq!(archive.record(1).await.unwrap().1, record);
}

fn unreadable_records(method: &str, key: &str) -> Option<Fault> {
    (method == "GET" && key.ends_with(".record")).then_some(Fault::NoBody)
}

#[tokio::test]
async fn an_unreadable_record_is_no_loss_and_only_its_own_bytes_take_its_place() {
    let ((archive, mock), own, other) = (on_mock().await, record(vec![7; 100]), record(vec![8; 100]));
    archive.write(own.0.clone(), own.1.clone()).await.unwrap();
    let before = mock.objects.lock().clone();
    // As an earlier release wrote it.
    mock.metadata.lock().clear();
    *mock.faults.lock() = unreadable_records;
    let error = archive.info(1).await.unwrap_err();
    assert!(error.needs_mending() && !error.is_loss(), "{error}");
    assert!(error.to_string().contains("000000000001.record in s3://bucket"), "{error}");
    assert!(archive.set_aside(1).await.is_err());
    assert!(matches!(archive.replace(other.0, other.1).await, Err(ArchiveError::Unidentified(_))));
    assert_eq!(*mock.objects.lock(), before);
    archive.replace(own.0, own.1).await.unwrap();
}

#[tokio::test]
async fn an_unreadable_record_is_mended_though_its_etag_is_no_md5() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info.clone(), record.clone()).await.unwrap();
    *mock.faults.lock() = |method, key| unreadable_records(method, key).or(Some(Fault::OpaqueTag));
    let other = crate::support::record(vec![8; 100]);
    assert!(matches!(archive.replace(other.0, other.1).await, Err(ArchiveError::Unidentified(_))));
    archive.write(info, record).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "N648: Unidentified")]
async fn known_n648_so_is_one_that_an_earlier_release_wrote() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info.clone(), record.clone()).await.unwrap();
    mock.metadata.lock().clear();
    *mock.faults.lock() = |method, key| unreadable_records(method, key).or(Some(Fault::OpaqueTag));
    archive.write(info, record).await.expect("N648");
}

/// These are a starting log's questions.
#[tokio::test]
async fn a_record_whose_reads_fail_part_way_still_counts_and_is_kept() {
    let ((archive, mock), own, other) = (on_mock().await, record(vec![7; 100]), record(vec![8; 100]));
    archive.write(own.0, own.1.clone()).await.unwrap();
    *mock.faults.lock() = |method, key| unreadable_records(method, key).and(Some(Fault::HalfBody));
    assert_eq!(archive.later_than(0).await.unwrap(), Some(1));
    assert!(!archive.hash_of(1).await.unwrap_err().is_loss());
    assert!(archive.write(other.0, other.1).await.is_err());
    *mock.faults.lock() = |_, _| None;
    assert_eq!(archive.record(1).await.unwrap().1, own.1);
}

#[tokio::test]
async fn an_outage_or_a_refusal_shows_nothing_of_a_record() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info, record).await.unwrap();
    *mock.faults.lock() = |method, _| (method == "GET").then_some(Fault::NoBody);
    assert_eq!(archive.info(1).await.unwrap_err().finding(), Finding::Unknown);
    *mock.faults.lock() = |_, key| key.ends_with(".record").then_some(Fault::Status(503));
    assert_eq!(archive.info(1).await.unwrap_err().finding(), Finding::Unknown);
    *mock.faults.lock() = |method, key| unreadable_records(method, key).and(Some(Fault::Status(403)));
    assert_eq!(archive.info(1).await.unwrap_err().finding(), Finding::Unknown);
}

#[tokio::test]
async fn a_bucket_that_is_emptied_is_not_written_and_proves_no_absence() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info.clone(), record.clone()).await.unwrap();
    mock.objects.lock().clear();
    assert!(matches!(archive.hash_of(1).await, Err(ArchiveError::WrongId(_))));
    assert!(matches!(archive.write(info, record).await, Err(ArchiveError::WrongId(_))));
    assert!(matches!(archive.put_object("a", "b".into()).await, Err(ArchiveError::WrongId(_))));
    assert!(mock.objects.lock().is_empty());
}

#[tokio::test]
async fn reads_go_on_while_either_archive_hangs() {
    let (mocks, (info, record)) = ([MockS3::start().await, MockS3::start().await], record(vec![7; 100]));
    let urls = join_all(mocks.iter().map(async |mock| init(&mock.url, keys()).await.unwrap())).await;
    let archive = Archive::open(&urls, keys(), &params()).unwrap();
    archive.write(info, record.clone()).await.unwrap();
    for mock in mocks {
        *mock.faults.lock() = |_, _| Some(Fault::Hang);
        // Only the first of these waits a second.
        let reads = async {
            for _ in 0..30 {
                assert_eq!(archive.record(1).await.unwrap().1, record);
            }
        };
        timeout(Duration::from_secs(20), reads).await.unwrap();
        *mock.faults.lock() = |_, _| None;
    }
}

#[tokio::test]
async fn a_record_in_glacier_is_told_from_a_refusal_and_is_never_written_over() {
    let ((archive, mock), (info, record)) = (on_mock().await, record(vec![7; 100]));
    archive.write(info.clone(), record.clone()).await.unwrap();
    *mock.faults.lock() = |method, key| (method == "GET" && key.ends_with(".record")).then_some(Fault::Cold);
    for error in [archive.info(1).await.unwrap_err(), archive.replace(info, record).await.unwrap_err()] {
        assert!(error.is_cold() && error.finding() == Finding::Unknown, "{error}");
    }
    *mock.faults.lock() =
        |method, key| (method == "GET" && key.ends_with(".record")).then_some(Fault::Status(403));
    assert!(!archive.info(1).await.unwrap_err().is_cold());
}

#[tokio::test]
async fn a_folders_marker_is_no_object_in_it() {
    let mock = MockS3::start().await;
    mock.objects.lock().extend(["folder/", "folder/object"].map(|key| (key.into(), Vec::new())));
    let listed = flotilla_archive::Folder::open(&mock.url, keys()).unwrap().list("folder").await.unwrap();
    assert_eq!(listed.objects, ["object"]);
}
