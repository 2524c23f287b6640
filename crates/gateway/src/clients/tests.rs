use super::*;
use crate::{
    error::RpcError,
    limits::{READ_TIMEOUT, UNWRITTEN_BYTES},
};
use futures::FutureExt;
use std::pin::pin;

const SMALL: Capacity = Capacity { connections: 8, bytes: 1_000, idle_bytes: 0, subscriptions: 6 };

fn connect(clients: &Arc<Clients>, host: u8) -> Connection {
    clients.admit([10, 0, 0, host].into()).unwrap()
}

fn evicted<const N: usize>(connections: [&Connection; N]) -> [bool; N] {
    connections.map(|connection| connection.0.holdings.evicted.is_cancelled())
}

#[test]
fn when_memory_runs_out_only_the_heaviest_connection_is_closed() {
    let clients = Clients::new(SMALL);
    let [heavy, middling, light] = [1; 3].map(|host| connect(&clients, host));
    let _held = [heavy.charge(600), middling.charge(400)];
    assert_eq!(evicted([&heavy, &middling, &light]), [false; 3]);

    let _more = [light.charge(10), light.charge(10)];

    assert_eq!(evicted([&heavy, &middling, &light]), [true, false, false]);
}

#[test]
fn idle_connections_count_as_memory() {
    let clients = Clients::new(Capacity { idle_bytes: 200, ..SMALL });
    let crowd = Vec::from_iter((0..8).map_while(|_| clients.admit([10, 0, 0, 1].into())));
    assert_eq!(crowd.len(), 5);

    let other = connect(&clients, 2);

    assert_eq!(crowd.iter().filter(|connection| connection.is_evicted()).count(), 1);
    drop((crowd, other));
    assert_eq!(clients.bytes.load(Relaxed), 0);
}

#[test]
fn a_connection_that_overflows_the_gateway_closes_itself() {
    let clients = Clients::new(SMALL);
    let [heavy, light] = [1, 2].map(|host| connect(&clients, host));
    let held = [light.charge(100), heavy.charge(950)];
    assert_eq!(evicted([&heavy, &light]), [true, false]);
    drop(held);
    assert_eq!(clients.bytes.load(Relaxed), 0);
}

#[test]
fn many_small_connections_from_one_address_do_not_outweigh_another_address() {
    let clients = Clients::new(SMALL);
    let (crowd, other) = ([1; 7].map(|host| connect(&clients, host)), connect(&clients, 2));
    let _held = crowd.each_ref().map(|connection| connection.charge(140));

    let _larger = other.charge(290);

    assert_eq!(evicted(crowd.each_ref()).iter().filter(|closed| **closed).count(), 2);
    assert_eq!(evicted([&other]), [false]);
}

#[test]
fn equals_that_grow_together_are_refused_and_not_closed() {
    let clients = Clients::new(SMALL);
    let connections = [1; 4].map(|host| connect(&clients, host));
    let mut charges = connections.each_ref().map(|connection| connection.charge(0));
    let grown = (0..400).take_while(|turn| charges[turn % 4].try_grow(10).is_ok()).count();
    assert!((70..100).contains(&grown), "{grown}");
    assert_eq!(evicted(connections.each_ref()), [false; 4]);
}

#[test]
fn a_full_gateway_takes_a_connection_from_the_address_that_has_most() {
    let clients = Clients::new(SMALL);
    let crowd = [1; 8].map(|host| connect(&clients, host));
    assert!(clients.admit([10, 0, 0, 1].into()).is_none());

    let others: Vec<_> = (0..8).map_while(|_| clients.admit([10, 0, 0, 2].into())).collect();

    assert_eq!(others.len(), 4);
    assert_eq!(evicted(crowd.each_ref()), [false, false, false, false, true, true, true, true]);
}

#[test]
fn subscriptions_are_refused_to_the_socket_that_has_most() {
    let clients = Clients::new(SMALL);
    let [greedy, modest] = [1; 2].map(|host| connect(&clients, host));
    let places: Vec<_> = (0..10).map_while(|_| greedy.subscribe(1)).collect();
    assert_eq!(places.len(), 6);

    assert!(modest.subscribe(1).is_some());

    assert_eq!(evicted([&greedy, &modest]), [true, false]);
}

#[tokio::test]
async fn replies_wait_until_earlier_ones_are_written() {
    let clients = Clients::new(Capacity { bytes: 1 << 30, ..SMALL });
    let connection = connect(&clients, 1);
    let halves = [(); 2].map(|()| connection.outgoing(UNWRITTEN_BYTES / 2, ()));
    let mut room = pin!(connection.room_for_replies());
    assert!(room.as_mut().now_or_never().is_none());

    let [_unwritten, written] = halves;
    drop(written);

    assert!(room.now_or_never().is_some());
}

#[test]
fn work_that_can_do_without_memory_evicts_nobody_and_leaves_half_free() {
    let clients = Clients::new(SMALL);
    let [heavy, light] = [1, 2].map(|host| connect(&clients, host));
    let held: Vec<_> = (0..10).filter_map(|_| heavy.charge_if_spare(100)).collect();
    assert_eq!(held.len(), 5);
    assert!(light.charge_if_spare(100).is_none());
    assert_eq!(evicted([&heavy, &light]), [false; 2]);
    drop(held);
    assert_eq!([&clients.bytes, &heavy.0.holdings.bytes].map(|bytes| bytes.load(Relaxed)), [0; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_read_times_out_only_if_its_client_has_not_held_it_up() {
    let connection = connect(&crate::rpc::clients(), 1);
    let read = || connection.in_time(connection.room_for_replies().then(|()| std::future::pending()));
    assert!(matches!(read().await, Err(RpcError::Unavailable(_))));

    let unread = connection.outgoing(UNWRITTEN_BYTES, ());
    assert!(matches!(read().await, Err(RpcError::SlowClient)));

    let take_late = tokio::time::sleep(READ_TIMEOUT / 2).map(|()| drop(unread));
    assert!(matches!(tokio::join!(read(), take_late).0, Err(RpcError::SlowClient)));
    assert!(matches!(read().await, Err(RpcError::Unavailable(_))));
}
