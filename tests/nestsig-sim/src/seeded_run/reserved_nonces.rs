//! The phase of a randomized run in which reservations outlive an overload or one fault.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{Fault, Simulation, StoreFault};

const RESERVATION_COUNT: usize = 24;
/// The period over which the sessions start. It exceeds the fault, so some nonces are idle throughout.
const SESSION_PERIOD: Duration = Duration::from_secs(7);
const MAX_FAULT_DURATION: Duration = Duration::from_secs(6);

impl Simulation {
    /// Reserves nonces, and uses them before, during and after one disturbance, so that no other
    /// fault can explain a loss.
    pub(super) fn run_reserved_nonces(&mut self) {
        for index in 0..RESERVATION_COUNT {
            let call = self.create_reservation_call();
            let result = self.execute_call(call);
            assert!(result.is_ok(), "availability: reservation {index} returned {result:?}");
        }
        let fault_delay = Duration::from_millis(50);
        let reservations = self.calls[self.calls.len() - RESERVATION_COUNT..].to_vec();
        let periods = [fault_delay, DEFAULT_TIMEOUT / 4, SESSION_PERIOD];
        for (entry, period) in reservations.into_iter().zip(periods.into_iter().cycle()) {
            let Call::ReserveNonce { nonce_id, tree, channel } = entry.call else { continue };
            let call = Call::Sign(self.create_counterparty_call(&tree, channel, Some(&nonce_id)));
            let delay = self.draw_delay(period);
            self.schedule_task(delay, |simulation| {
                _ = simulation.submit_call(call, DEFAULT_TIMEOUT)
            });
        }
        self.run_for(fault_delay);
        let duration = self.draw_delay(MAX_FAULT_DURATION);
        let faults = Fault::list_all(self.draw_delay(DEFAULT_TIMEOUT / 2));
        match self.rng.random_range(0..8) {
            0 => self.run_overload(),
            1 => {
                let fault = StoreFault::ALL.choose(&mut self.rng).copied();
                self.set_store_fault(fault);
            }
            _ => {
                if let Some((name, replica, fault)) = self.choose_fault(&faults) {
                    self.inject_fault(&name, replica, fault);
                    self.schedule_task(duration, move |simulation| {
                        simulation.clear_faults(&name, replica)
                    });
                }
            }
        }
        self.schedule_task(duration, |simulation| simulation.set_store_fault(None));
        self.run_for(SESSION_PERIOD);
    }
}
