//! A single-threaded executor whose schedule depends only on a seed, on tokio's paused clock.
//!
//! Outside [`run_simulation`], every function here delegates to tokio.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Once};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use futures::{FutureExt, TryFutureExt};
use openraft::AsyncRuntime;
use openraft::impls::TokioRuntime;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Handle;
use tokio::time::Instant;

type TaskId = u64;

thread_local! {
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
}

/// The tasks of one run of a member's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Process(pub(super) u64);

struct Scheduler {
    tasks: BTreeMap<(Process, TaskId), (BoxFuture<'static, ()>, Waker)>,
    last_task_id: TaskId,
    ready_tasks: Arc<ReadyTasks>,
    current_process: Process,
    /// Paused or killed.
    stopped_processes: BTreeSet<Process>,
    random: ChaCha8Rng,
    start_time: Instant,
    trace: DefaultHasher,
    /// The time that the current blocking call takes.
    blocking_duration: Duration,
    /// openraft catches some panics, so the panic hook records them.
    first_panic: Option<String>,
}

/// A set, because tokio wakes the receivers of a channel in random order.
#[derive(Default)]
struct ReadyTasks {
    keys: Mutex<BTreeSet<(Process, TaskId)>>,
    executor: AtomicWaker,
}

struct TaskWaker(Arc<ReadyTasks>, (Process, TaskId));

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.keys.lock().insert(self.1);
        self.0.executor.wake();
    }
}

fn is_simulating() -> bool {
    SCHEDULER.with_borrow(Option::is_some)
}

fn with_scheduler<T>(function: impl FnOnce(&mut Scheduler) -> T) -> T {
    SCHEDULER.with_borrow_mut(|scheduler| function(scheduler.as_mut().unwrap()))
}

pub(super) fn with_random<T>(function: impl FnOnce(&mut ChaCha8Rng) -> T) -> T {
    with_scheduler(|scheduler| function(&mut scheduler.random))
}

/// Returns a number below `limit`.
pub(super) fn draw_number(limit: u64) -> u64 {
    with_random(|random| random.random_range(0..limit))
}

pub(super) async fn sleep_randomly(max_duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(draw_number(max_duration_ms + 1))).await;
}

/// Returns the virtual time and the current process, for a log line.
pub(super) fn describe_context() -> String {
    with_scheduler(|scheduler| {
        format!("{:?} {:?}", scheduler.start_time.elapsed(), scheduler.current_process)
    })
}

impl Process {
    /// The result is an error if the process is killed first.
    pub(super) fn spawn_task<T: Send + 'static>(
        self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let task = task.map(|output| drop(sender.send(output))).boxed();
        with_scheduler(|scheduler| {
            scheduler.last_task_id += 1;
            let key = (self, scheduler.last_task_id);
            let waker = Waker::from(Arc::new(TaskWaker(scheduler.ready_tasks.clone(), key)));
            waker.wake_by_ref();
            scheduler.tasks.insert(key, (task, waker));
        });
        receiver
    }

    pub(super) fn set_paused(self, is_paused: bool) {
        with_scheduler(|scheduler| match is_paused {
            true => scheduler.stopped_processes.insert(self),
            false => scheduler.stopped_processes.remove(&self),
        });
    }

    pub(super) fn kill_tasks(self) {
        self.set_paused(true);
        // Destructors may use the scheduler, so they run after it is released.
        let _tasks: Vec<_> = with_scheduler(|scheduler| {
            scheduler.tasks.extract_if(.., |key, _| key.0 == self).collect()
        });
    }
}

/// The simulation of the current thread. Its clock advances only during [`Self::run_task`].
pub(super) struct Executor {
    runtime: tokio::runtime::Runtime,
    ready_tasks: Arc<ReadyTasks>,
}

impl Executor {
    pub(super) fn start(seed: u64) -> Self {
        install_panic_hook();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let ready_tasks = Arc::<ReadyTasks>::default();
        SCHEDULER.set(Some(Scheduler {
            tasks: BTreeMap::new(),
            last_task_id: 0,
            ready_tasks: ready_tasks.clone(),
            current_process: Process::default(),
            stopped_processes: BTreeSet::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            start_time: runtime.block_on(async { Instant::now() }),
            trace: DefaultHasher::new(),
            blocking_duration: Duration::ZERO,
            first_panic: None,
        }));
        Self { runtime, ready_tasks }
    }

    /// Runs all processes until `task`, in process 0, ends. An error is the message of the first panic.
    pub(super) fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, String> {
        let mut completion = Process::default().spawn_task(task);
        let executor = std::future::poll_fn(|context| {
            self.ready_tasks.executor.register(context.waker());
            while catch_unwind(AssertUnwindSafe(poll_random_task)).unwrap_or(false) {}
            match with_scheduler(|scheduler| scheduler.first_panic.take()) {
                Some(message) => Poll::Ready(Err(message)),
                None => completion.poll_unpin(context).map_err(|error| error.to_string()),
            }
        });
        self.runtime.block_on(tokio::task::coop::unconstrained(executor))
    }

    /// Runs `function`, which may read the clock or drop timers, between two tasks.
    pub(super) fn run_in_context<T>(&self, function: impl FnOnce() -> T) -> T {
        let _context = self.runtime.enter();
        function()
    }

    pub(super) fn get_start_time(&self) -> Instant {
        with_scheduler(|scheduler| scheduler.start_time)
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        let _context = self.runtime.enter();
        drop(with_scheduler(|scheduler| std::mem::take(&mut scheduler.tasks)));
        SCHEDULER.take();
    }
}

/// Runs `main` as process 0. Returns a hash of the schedule, or the message of the first panic.
pub(super) fn run_simulation(
    seed: u64,
    main: impl Future<Output = ()> + Send + 'static,
) -> Result<u64, String> {
    let executor = Executor::start(seed);
    executor.run_task(main).map(|()| with_scheduler(|scheduler| scheduler.trace.finish()))
}

/// Returns whether a task could run.
fn poll_random_task() -> bool {
    let selection = with_scheduler(|scheduler| {
        let mut keys = scheduler.ready_tasks.keys.lock();
        let runnable_keys = keys.iter().filter(|key| !scheduler.stopped_processes.contains(&key.0));
        let key = *runnable_keys.choose(&mut scheduler.random)?;
        keys.remove(&key);
        scheduler.current_process = key.0;
        (key.1, scheduler.start_time.elapsed()).hash(&mut scheduler.trace);
        Some((key, scheduler.tasks.remove(&key)))
    });
    let Some((key, task)) = selection else { return false };
    if let Some((mut future, waker)) = task
        && future.poll_unpin(&mut Context::from_waker(&waker)).is_pending()
    {
        with_scheduler(|scheduler| scheduler.tasks.insert(key, (future, waker)));
    }
    true
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| match is_simulating() {
            true => {
                let message = format!("{}: {panic}", describe_context());
                with_scheduler(|scheduler| {
                    scheduler.first_panic.get_or_insert(message);
                });
            }
            false => previous_hook(panic),
        }));
    });
}

/// The process or the tokio runtime in which a task runs.
#[derive(Clone)]
pub(crate) enum Spawner {
    Simulated(Process),
    Tokio(Handle),
}

impl Spawner {
    pub(crate) fn get_current() -> Self {
        match is_simulating() {
            true => Self::Simulated(with_scheduler(|scheduler| scheduler.current_process)),
            false => Self::Tokio(Handle::current()),
        }
    }

    pub(crate) fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T, String>> {
        match self {
            Self::Simulated(process) => {
                process.spawn_task(task).map_err(|error| error.to_string()).boxed()
            }
            Self::Tokio(handle) => handle.spawn(task).map_err(|error| error.to_string()).boxed(),
        }
    }
}

/// Delays the result of the current [`spawn_blocking`] call.
pub(super) fn delay_blocking_call(duration: Duration) {
    with_scheduler(|scheduler| scheduler.blocking_duration += duration);
}

/// In the simulation, a process can be killed before `function` runs or before its result arrives.
pub(crate) async fn spawn_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    if !is_simulating() {
        return tokio::task::spawn_blocking(function).await.map_err(|error| error.to_string());
    }
    let wait_for_disk = async || match draw_number(1000) {
        0 => sleep_randomly(400).await,
        1..300 => sleep_randomly(4).await,
        _ => {}
    };
    Runtime::spawn(async move {
        wait_for_disk().await;
        with_scheduler(|scheduler| scheduler.blocking_duration = Duration::ZERO);
        let output = function();
        let duration = with_scheduler(|scheduler| scheduler.blocking_duration);
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
        wait_for_disk().await;
        output
    })
    .await
}

/// openraft's runtime in tests.
#[derive(Debug)]
pub(crate) struct Runtime(TokioRuntime);

impl AsyncRuntime for Runtime {
    type JoinError = String;
    type JoinHandle<T: Send + 'static> = BoxFuture<'static, Result<T, String>>;
    type ThreadLocalRng = ChaCha8Rng;
    type Sleep = tokio::time::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(
        future: T,
    ) -> Self::JoinHandle<T::Output> {
        Spawner::get_current().spawn_task(future.boxed())
    }

    fn thread_rng() -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(if is_simulating() {
            draw_number(u64::MAX)
        } else {
            rand::random()
        })
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(join_error: &String) -> bool {
        join_error.contains("panic")
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
