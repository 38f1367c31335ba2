package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;

/** Headless Chromium. Without it a test is skipped, unless EVENMATCH_REQUIRE_BROWSER is set. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final ChromeDriver driver;

  Browser() {
    Optional<File> chromium = onPath("chromium");
    Optional<File> chromedriver = onPath("chromedriver");
    assumeTrue(
        System.getenv("EVENMATCH_REQUIRE_BROWSER") != null
            || (chromium.isPresent() && chromedriver.isPresent()),
        "chromium and chromedriver are not installed");
    ChromeOptions options = new ChromeOptions().setBinary(chromium.orElseThrow());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-dev-shm-usage",
        "--disable-sync",
        "--window-size=1280,1400");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.orElseThrow())
                .build(),
            options);
    driver.manage().timeouts().implicitlyWait(PATIENCE);
  }

  private static Optional<File> onPath(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }

  void open(String address) {
    driver.get(address);
  }

  /** Waits for an element. */
  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Waits until the page shows all of some texts, and awaits nothing more. */
  void await(String... texts) {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() < end
        && !(Arrays.stream(texts).allMatch(text()::contains) && count(".waiting") == 0)) {
      LockSupport.parkNanos(20_000_000);
    }
    assertThat(text()).contains(texts);
  }

  /** Presses Enter on the first link or button with this text. */
  void press(String text) {
    driver
        .findElement(By.xpath("(//a[@href] | //button)[. = '" + text + "']"))
        .sendKeys(Keys.ENTER);
  }

  /** Clicks an element, and then the same spot once the page shows some texts. */
  void clickTwice(String selector, String... between) {
    new Actions(driver).click(find(selector)).perform();
    await(between);
    new Actions(driver).click().perform();
  }

  /** Types wherever the focus is. */
  void type(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** Unhides an element, and scrolls far down. */
  boolean staysInViewAtTheEnd(String selector) {
    String script =
        """
        const shown = document.querySelector(arguments[0]);
        shown.hidden = false;
        document.querySelector('main').style.minHeight = '5000px';
        scrollTo(0, 3000);
        return shown.getBoundingClientRect().top >= 0;
        """;
    return Boolean.TRUE.equals(driver.executeScript(script, selector));
  }

  void loseNextAnswerToAPost() {
    driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (url, options) => {
          const answer = await real(url, options);
          if (options?.method !== 'POST') return answer;
          window.fetch = real;
          throw new TypeError('lost');
        };
        """);
  }

  Object script(String source) {
    return driver.executeScript(source);
  }

  /** Gives the window this width, or for zero its own. */
  void narrow(int width) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", width * 2, "deviceScaleFactor", 1, "mobile", false));
  }

  boolean scrolled() {
    return Boolean.TRUE.equals(driver.executeScript("return scrollY > 0"));
  }

  WebDriver.Navigation navigate() {
    return driver.navigate();
  }

  /** Finishes the page also at a phone's width, where nothing may need sideways scrolling. */
  void finishAtBothWidths(String name) throws IOException {
    finishPage(name);
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 1400, "deviceScaleFactor", 1, "mobile", false));
    assertThat(
            driver.executeScript(
                "return [...document.querySelectorAll('html, section')].filter(e => e.scrollWidth > e.clientWidth).length"))
        .as("parts of %s that are too wide", name)
        .isEqualTo(0L);
    finishPage(name + "-390");
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  long count(String selector) {
    return (Long)
        driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  String text() {
    return find("body").getText();
  }

  /** The failed scripts and requests since the last call. */
  List<String> takeErrors() {
    return driver.manage().logs().get("browser").getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  /** Checks that no script failed and nothing was blocked, and leaves a picture to look at. */
  void finishPage(String name) throws IOException {
    assertThat(takeErrors()).isEmpty();
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
