def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, default=1, help="how many scripts run at once")
    parser.addoption("--walbd", default="build/walbd", help="the executable under test")
