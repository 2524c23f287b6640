# N1320: a thread's niceness was set, and not added

- **Found by:** a model tester of outside services.
- **Showed as:** under `nice -n 10` as root, gateways had 10 and all other nodes 5, which is the reverse of the design.
- **Fix:** it is added to the niceness with which the process started.
- **Test:** `niceness_is_added_once_to_what_the_process_started_with`.
